package com.tidewell.tideq.cluster.retry;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SendToDeletedQueueTest {
  private static final DedupKey UNSENT = new DedupKey(77, 78, 0);

  private final TestCluster cluster = new TestCluster(1, 5, 5);
  private final Queue queue = cluster.create(1, "jobs");
  private final Call.Send send = cluster.sendOf("job");
  private final DedupKey sent = send.messages().getFirst().key();

  @BeforeEach
  void sendAndDelete() {
    cluster.finish(cluster.call(1, queue, send));
    cluster.on(3, node -> node.directory().delete(ACCOUNT, "jobs", null));
  }

  @Test
  void itTellsWhichSendsItStoredButNotToACallerWithItsRoute() {
    assertThat(cluster.finish(ask(UNSENT, sent))).isTrue();
    assertThat(cluster.finish(ask(UNSENT))).isFalse();

    assertThat(cluster.refusal(cluster.call(1, queue, new Call.FindSends(List.of(sent)))))
        .isEqualTo(Refusal.STALE_ROUTE);
  }

  @Test
  void aWideQueueTellsOfTheSendsInAllItsParts() {
    Queue wide =
        cluster.on(
            1, node -> node.directory().create(ACCOUNT, "jobs", TestCluster.SETTINGS.withWidth(4)));
    var keys = new ArrayList<DedupKey>();
    for (int i = 0; i < 20; i++) {
      var each = cluster.sendOf("job");
      var key = each.messages().getFirst().key();
      cluster.on(1, node -> node.queues().call(wide, wide.partFor(key), each));
      keys.add(key);
    }
    cluster.on(3, node -> node.directory().delete(ACCOUNT, "jobs", null));

    assertThat(keys).allMatch(key -> cluster.finish(ask(key)));
    assertThat(LongStream.range(0, 20)).noneMatch(i -> cluster.finish(ask(new DedupKey(77, i, 0))));
  }

  @Test
  void aQueueTellsThoughItsNameHasHadAnotherSince() {
    cluster.create(1, "jobs");
    cluster.on(3, node -> node.directory().delete(ACCOUNT, "jobs", null));

    assertThat(cluster.finish(ask(sent))).isTrue();
  }

  @Test
  void aQueueThatMayHaveWithdrawnAGrantTellsTooUntilItsChangeIsOld() {
    var next = cluster.create(3, "jobs");
    cluster.simulation.runFor(400_000);
    cluster.finish(cluster.call(3, next, send));
    assertThat(cluster.finish(ask(sent))).isFalse();

    cluster.on(3, node -> node.directory().update(ACCOUNT, "jobs", old -> old));

    assertThat(cluster.finish(ask(sent))).isTrue();
    assertThat(cluster.finish(ask(UNSENT))).isFalse();
  }

  @Test
  void aQueueTellsAfterItsOwnersSuspensionUntilNoSignatureFromBeforeIsValid() {
    var key = new TenantKey("KEY", Bytes.utf8("sealed"), ACCOUNT, Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(3, node -> node.tenants().create(new Tenant("acme", ACCOUNT), key));
    var next = cluster.create(3, "jobs");
    cluster.simulation.runFor(400_000);
    cluster.finish(cluster.call(3, next, send));
    var tenants = cluster.node(3).backend(0).tenants();

    cluster.on(
        3, node -> node.tenants().update("acme", old -> old.with(Tenant.State.SUSPENDED), null));

    assertThat(cluster.finish(ask(sent))).isTrue();
    assertThat(cluster.finish(ask(UNSENT))).isFalse();
    cluster.simulation.runFor(2_100_000);
    assertThat(tenants.wasSuspendedLately(ACCOUNT)).isTrue();
    cluster.simulation.runFor(20_000);
    assertThat(tenants.wasSuspendedLately(ACCOUNT)).isFalse();
  }

  @Test
  void aQueueTellsWhichReceiveHasClaimedAfterItsOwnersSuspension() {
    var key = new TenantKey("KEY", Bytes.utf8("sealed"), ACCOUNT, Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(3, node -> node.tenants().create(new Tenant("acme", ACCOUNT), key));
    var next = cluster.create(3, "jobs");
    cluster.finish(cluster.call(3, next, send));
    cluster.finish(cluster.call(3, next, new Call.Receive(1, 30, 0, 77, false)));

    cluster.on(
        3, node -> node.tenants().update("acme", old -> old.with(Tenant.State.SUSPENDED), null));

    for (int laterMillis : new int[] {0, 60_000}) {
      cluster.simulation.runFor(laterMillis);
      assertThat(mayHaveClaimed(77)).as("after %d ms", laterMillis).isTrue();
      assertThat(mayHaveClaimed(78)).isFalse();
    }
  }

  @Test
  void aClaimThatIsTooOldToBeReplayedIsFoundAfterASuspension() {
    var key = new TenantKey("KEY", Bytes.utf8("sealed"), ACCOUNT, Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(3, node -> node.tenants().create(new Tenant("acme", ACCOUNT), key));
    var next = cluster.create(3, "jobs");
    // A queue's newest claims need no index, so there must be many.
    for (int i = 0; i < 170; i++) cluster.send(3, next, "job");
    for (int attempt = 61; attempt <= 77; attempt++)
      cluster.finish(cluster.call(3, next, new Call.Receive(10, 900, 0, attempt, false)));

    cluster.on(
        3, node -> node.tenants().update("acme", old -> old.with(Tenant.State.SUSPENDED), null));

    for (var lease : List.of("running", "lapsed")) {
      cluster.simulation.runFor(500_000);
      assertThat(IntStream.rangeClosed(61, 77)).as(lease).allMatch(this::mayHaveClaimed);
      assertThat(mayHaveClaimed(78)).isFalse();
    }
  }

  private boolean mayHaveClaimed(long attempt) {
    return cluster.on(
        3, node -> node.directory().mayHaveClaimed(ACCOUNT, ACCOUNT, "jobs", _ -> attempt));
  }

  @Test
  void eachOfABurstOfSendsGetsItsOwnAnswer() {
    var keys = IntStream.range(0, 200).mapToObj(i -> i % 2 == 0 ? sent : UNSENT).toList();

    var answers = keys.stream().map(this::ask).toList();

    assertThat(answers.stream().map(cluster::finish))
        .containsExactlyElementsOf(keys.stream().map(sent::equals).toList());
  }

  @Test
  void onlyEightOfABurstAreAskedAtATime() {
    for (int from : cluster.running()) {
      for (int to : cluster.running()) cluster.network.delay(from, to, 20);
    }

    var questions = Stream.generate(() -> ask(UNSENT)).limit(40).toList();

    cluster.eventually(1_000, 1, () -> questions.stream().anyMatch(CompletableFuture::isDone));
    // Less than a round trip.
    cluster.simulation.runFor(30);
    assertThat(questions).filteredOn(CompletableFuture::isDone).hasSize(8);
    assertThat(questions).noneMatch(cluster::finish);
  }

  @Test
  void aShardThatIsDownIsNotWaitedForLongAndLeavesTheSendInDoubt() {
    for (int id : cluster.hosts(TestCluster.shardOf(queue))) if (id != 3) cluster.kill(id);

    var questions = Stream.generate(() -> ask(sent)).limit(20).toList();

    cluster.simulation.runFor(2_100);
    assertThat(questions).allMatch(question -> question.getNow(false));
  }

  private CompletableFuture<Boolean> ask(DedupKey... keys) {
    return cluster.begin(
        3, node -> node.directory().mayHaveStored(ACCOUNT, ACCOUNT, "jobs", _ -> List.of(keys)));
  }
}
