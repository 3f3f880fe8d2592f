package com.tidewell.tideq.cluster.retry;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whenever the node of a first attempt dies, a retry can tell whether the change was made. */
class NotedWithItsChangeTest {
  private static final CallStamp CALL = new CallStamp(1, AttemptTag.ANY, 0);

  private final TestCluster cluster = new TestCluster(1, 3, 1);

  static IntStream moments() {
    return IntStream.range(0, 12).map(step -> step * 400);
  }

  @ParameterizedTest
  @MethodSource("moments")
  void aRetriedRevocationSucceeds(int diesAfterMicros) {
    var key = new TenantKey("KEY", Bytes.utf8("sealed"), 10, Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(1, node -> node.tenants().create(new Tenant("acme", 10), key));
    var _ = cluster.begin(1, node -> node.tenants().revokeKey("KEY", CALL));
    crashFirstNode(diesAfterMicros);

    var retry = cluster.begin(2, node -> node.tenants().revokeKey("KEY", CALL));

    cluster.simulation.runUntil(retry::isDone);
    assertThat(retry).isCompleted();
  }

  @ParameterizedTest
  @MethodSource("moments")
  void aChangeIsMadeOnce(int diesAfterMicros) {
    cluster.create(1, "jobs");
    var _ = append(1, "a", CALL);
    crashFirstNode(diesAfterMicros);
    cluster.finish(append(2, "b", new CallStamp(2, AttemptTag.ANY, 0)));

    var queue = cluster.finish(append(3, "a", CALL));

    assertThat(queue.settings().tags().get("changes")).isIn("ab", "ba");
  }

  private CompletableFuture<Queue> append(int via, String letter, CallStamp call) {
    return cluster.begin(
        via,
        node ->
            node.directory()
                .update(
                    ACCOUNT,
                    "jobs",
                    old -> old.with(draft -> draft.tags.merge("changes", letter, String::concat)),
                    call));
  }

  private void crashFirstNode(int afterMicros) {
    cluster.simulation.afterMicros(afterMicros, cluster.process(1)::kill);
    cluster.simulation.runFor(3_000);
  }
}
