package com.tidewell.tideq.cluster.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Matcher;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Recipient;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A message has lapsed, and its gateway can read it. Some of its shard's replicas cannot. */
class KeylessLeaderTest {
  private final TestCluster cluster = new TestCluster(1, 3, 1);
  private final Set<Integer> keyless = new HashSet<>();
  private final Queue queue = cluster.create(1, "jobs");
  private int firstLeader;

  @BeforeEach
  void letAMessageLapse() {
    cluster.matchers = this::matcherOf;
    cluster.kill(1, 2, 3);
    cluster.start(1, 2, 3);
    cluster.awaitReady();
    cluster.sendFirstAttempt(1, queue, "job");
    assertThat(cluster.finish(receive()).messages()).hasSize(1);
    cluster.simulation.runFor(20_000);
    firstLeader = cluster.leader(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theLeadPassesToOneThatCanAndNoReceiveFails(int without) {
    for (int i = 0; i < without; i++) keyless.add((firstLeader - 1 + i) % 3 + 1);

    assertThat(cluster.finish(receive()).messages()).map(Message::receiveCount).containsExactly(2);

    cluster.simulation.runFor(60_000);
    assertThat(cluster.leader(0)).isNotIn(keyless);
  }

  @Test
  void itReturnsOnceItsNodeHasTheKey() {
    keyless.add(firstLeader);
    cluster.finish(receive());

    keyless.clear();

    cluster.eventually(400_000, () -> cluster.leader(0) == firstLeader);
  }

  @Test
  void ifNoneCanTheReceiveIsToldWhyAndTheLeadComesToRest() {
    keyless.addAll(List.of(1, 2, 3));

    assertThat(cluster.refusal(receive())).isEqualTo(Refusal.KEY_MISSING);

    int leader = cluster.leader(0);
    for (int i = 0; i < 10; i++) {
      cluster.simulation.runFor(6_000);
      assertThat(cluster.refusal(receive())).isEqualTo(Refusal.KEY_MISSING);
      assertThat(cluster.leader(0)).isEqualTo(leader);
    }
  }

  private CompletableFuture<Reply.Messages> receive() {
    var call = new Call.Receive(1, 1, 0, cluster.simulation.random().nextLong() | 1, false);
    return cluster.call(1, queue, call.to(new Recipient(TestCluster.ACCOUNT, Bytes.EMPTY, false)));
  }

  private Matcher matcherOf(int node) {
    return new Matcher() {
      @Override
      public Function<Bytes, Result> compile(Bytes criteria) {
        return RAW.compile(criteria);
      }

      @Override
      public @Nullable Refusal authenticate(Decoder payload, long owner, long wallMillis) {
        return keyless.contains(node) ? Refusal.KEY_MISSING : null;
      }
    };
  }
}
