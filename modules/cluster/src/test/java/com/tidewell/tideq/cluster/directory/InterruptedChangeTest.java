package com.tidewell.tideq.cluster.directory;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.AlreadySoException;
import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.api.BackupPage;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Orphans;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.recovery.LostCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Stops each change of {@link LinkedQueues} after every one of its writes, by the death of the node
 * that makes it or by a stop of the catalog. One gateway's copy of the catalog lags meanwhile.
 */
class InterruptedChangeTest {
  private static final int ACTOR = 4;
  private static final List<Change> FROM_BACKUP =
      List.of(Change.RESTORE_QUEUE, Change.RESTORE_TOPIC, Change.RESTORE_SOURCE);

  enum Change {
    CREATE,
    DELETE,
    ALLOW,
    RESTORE_QUEUE,
    RESTORE_TOPIC,
    RESTORE_SOURCE,
    RESTORE_ORPHAN
  }

  @ParameterizedTest
  @EnumSource
  void noLinkIsMissedIfTheActingNodeDies(Change change) {
    afterEachWrite(change, cluster -> cluster.kill(ACTOR));
  }

  @ParameterizedTest
  @EnumSource
  void noLinkIsMissedIfTheCatalogStops(Change change) {
    afterEachWrite(
        change, cluster -> cluster.running().forEach(id -> cluster.starve(id, Groups.CATALOG)));
  }

  /** As the retry of a RemovePermission with no ID is told that there is no such grant. */
  @Test
  void aRefusalThatRestsOnAnInterruptedChangeComesOnlyOnceThatIsInForce() {
    var alreadySo = new AlreadySoException(new IllegalArgumentException());

    var failure =
        refusalAmidAnInterruptedChange(_ -> {
          throw alreadySo;
        });

    assertThat(failure).isSameAs(alreadySo);
  }

  @Test
  void soDoesTheRefusalOfAnOversizedChange() {
    String policy = "x".repeat(QueueSettings.MAX_STORED_BYTES);

    var failure =
        refusalAmidAnInterruptedChange(
            now -> now.with(draft -> draft.documents.put("Policy", policy)));

    assertThat(failure).isInstanceOf(RejectedException.class).hasMessageContaining("bytes in all");
  }

  /** Checks that the interrupted change is in force by the time of that refusal. */
  private static Throwable refusalAmidAnInterruptedChange(UnaryOperator<QueueSettings> refused) {
    var cluster = new TestCluster(1, 6, 2);
    var before = cluster.create(1, "jobs");
    var changed = TestCluster.settings(77);
    int leader = cluster.leader(Admin.CATALOG);
    var directory = cluster.node(leader).backend(1).directory();
    var _ = cluster.begin(ACTOR, node -> node.directory().update(ACCOUNT, "jobs", _ -> changed));
    cluster.simulation.runUntil(
        () -> directory.allKnown(ACCOUNT, "jobs").getFirst().settings().equals(changed));
    cluster.kill(ACTOR);

    UnaryOperator<QueueSettings> retry = now -> now.equals(changed) ? refused.apply(now) : changed;
    var failure =
        cluster.on(
            leader,
            node -> node.directory().update(ACCOUNT, "jobs", retry).handle((_, thrown) -> thrown));

    assertThat(cluster.refusal(cluster.call(leader, before, cluster.sendOf("late"))))
        .isEqualTo(Refusal.STALE_ROUTE);
    return failure;
  }

  @Test
  void aQueueWhoseDeletionTheCatalogHasLostGetsPublishesThoughNobodyCallsIt() {
    // Placement is random, so this takes the first seed that puts the queue where it is needed.
    var scene =
        IntStream.range(1, 100)
            .mapToObj(seed -> new LinkedQueues(new TestCluster(seed, 6, 2)))
            .filter(each ->
                TestCluster.shardOf(each.cluster.lookUp(1, "spare")) == LostCatalog.SOUND_SHARD)
            .findFirst()
            .orElseThrow();
    var cluster = scene.cluster;
    var queue = cluster.lookUp(1, "spare");
    var topic = LinkedQueues.topicOf(List.of(queue));
    cluster.on(1, node -> node.directory().update(ACCOUNT, LinkedQueues.TOPIC, _ -> topic));
    new LostCatalog(
            cluster, id -> cluster.on(id, node -> node.directory().delete(ACCOUNT, "spare")))
        .acceptTheLosses();

    // Just after a loss a topic takes nothing that may be a resend.
    Function<String, Call.Send> first = body -> cluster.firstAttemptAt(ACTOR, body);
    // The first call on each finds its route stale, and a gateway would make it again.
    cluster.on(ACTOR, node -> scene.publish(node, first).handle((_, _) -> true));
    cluster.on(ACTOR, node -> scene.publish(node, first).thenApply(_ -> true));
    cluster.simulation.runFor(2_000);
    cluster.finish(cluster.call(1, queue, new Call.Check()).handle((_, _) -> true));

    assertThat(cluster.drain(1, cluster.lookUp(1, "spare"))).isEqualTo(scene.acknowledged);
  }

  private static void afterEachWrite(Change change, Consumer<TestCluster> fault) {
    int writes = 1;
    while (interrupt(change, writes, fault)) writes++;
    assertThat(writes).isGreaterThan(2);
  }

  /** Returns false if the change was over before that write. */
  private static boolean interrupt(Change change, int writes, Consumer<TestCluster> fault) {
    var cluster = new TestCluster(1, 6, 2);
    var key = new TenantKey("key", Bytes.utf8("sealed"), ACCOUNT, Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(1, node -> node.tenants().create(new Tenant("acme", ACCOUNT), key));
    String orphan = change == Change.RESTORE_ORPHAN ? makeOrphan(cluster) : "";
    var scene = new LinkedQueues(cluster);
    var act = prepare(cluster, change, orphan);
    cluster.simulation.runFor(3_000);
    scene.startClients(node -> sees(scene, node, change));
    cluster.simulation.runFor(200);

    cluster.starvePort(LinkedQueues.LAGGING_NODE, Ports.CATALOG);
    var outcome = cluster.begin(ACTOR, node -> act.apply(node).thenApply(_ -> true));
    var directory = cluster.node(ACTOR).backend(1).directory();
    var usage = cluster.node(ACTOR).catalog().tables().usageMarks.sorted();
    for (int seen = 0; seen < writes && !outcome.isDone(); ) {
      long revision = directory.revision();
      var marks = List.copyOf(usage.values());
      cluster.simulation.runUntil(() -> outcome.isDone() || directory.revision() > revision);
      // The meter of usage writes the catalog too.
      if (marks.equals(List.copyOf(usage.values()))) seen++;
    }
    boolean isInterrupted = !outcome.isDone();
    assertThat(outcome).isNotCompletedExceptionally();
    fault.accept(cluster);
    cluster.simulation.runFor(4_000);
    cluster.feedAll();
    cluster.simulation.runFor(8_000);
    // A deletion that got no further than its hold was given up. A restore's first write is a leap.
    if (change == Change.DELETE || (writes == 1 && FROM_BACKUP.contains(change)))
      cluster.on(1, node -> act.apply(node).handle((_, _) -> true));
    int before = scene.publishedLater.size();
    cluster.eventually(20_000, () -> scene.publishedLater.size() > before + 10);
    scene.stopClients();
    cluster.simulation.runFor(5_000);

    assertThatCode(() -> check(scene, change))
        .as("%s, after write %d", change, writes)
        .doesNotThrowAnyException();
    return isInterrupted;
  }

  private static void check(LinkedQueues scene, Change change) {
    var cluster = scene.cluster;
    var all = new ArrayList<>(cluster.drain(1, cluster.lookUp(1, "spare")));
    if (change == Change.DELETE) {
      assertThat(all).containsAll(scene.publishedLater).doesNotHaveDuplicates();
      return;
    }
    var billing = cluster.drain(1, cluster.lookUp(1, "billing"));
    all.addAll(billing);
    assertThat(billing).containsAll(scene.publishedLater);
    assertThat(all).containsAll(scene.acknowledged).doesNotHaveDuplicates();
    assertThat(scene.deliveredTooOften).isEmpty();
  }

  private static String makeOrphan(TestCluster cluster) {
    var loss = new LostCatalog(cluster);
    loss.acceptTheLosses();
    return Orphans.Orphan.idOf(loss.forgotten.getFirst().parts().getFirst());
  }

  /** Sets the scene for the change, and gives the call that makes it. */
  private static Function<Backend, CompletableFuture<?>> prepare(
      TestCluster cluster, Change change, String orphan) {
    return switch (change) {
      case DELETE -> node -> node.directory().delete(ACCOUNT, "billing");
      case CREATE -> {
        delete(cluster, "billing");
        yield node -> node.directory().create(ACCOUNT, "billing", SETTINGS);
      }
      case ALLOW -> {
        var denying = SETTINGS.with(draft -> draft.documents.put("Policy", "deny"));
        cluster.on(1, node -> node.directory().update(ACCOUNT, "billing", _ -> denying));
        yield node -> node.directory().update(ACCOUNT, "billing", _ -> SETTINGS);
      }
      case RESTORE_QUEUE -> backUpAndDelete(cluster, "billing");
      case RESTORE_TOPIC -> backUpAndDelete(cluster, LinkedQueues.TOPIC);
      case RESTORE_SOURCE -> backUpAndDelete(cluster, "jobs");
      case RESTORE_ORPHAN -> {
        delete(cluster, "billing");
        yield node -> node.admin().orphans().restore(orphan, null, "billing", _ -> SETTINGS);
      }
    };
  }

  private static Function<Backend, CompletableFuture<?>> backUpAndDelete(
      TestCluster cluster, String name) {
    var queue = cluster.lookUp(ACTOR, name);
    var page =
        new BackupPage(
            queue.version(), List.of(), List.of(new BackupPage.SavedQueue("acme", queue)));
    delete(cluster, name);
    return node -> node.admin().backups().restore(page, false);
  }

  private static void delete(TestCluster cluster, String name) {
    cluster.on(1, node -> node.directory().delete(ACCOUNT, name));
  }

  private static CompletableFuture<Boolean> sees(LinkedQueues scene, Backend node, Change change) {
    var directory = node.directory();
    return switch (change) {
      case DELETE ->
          directory
              .queue(ACCOUNT, "billing")
              .handle((_, failure) ->
                  failure instanceof RefusedException refused
                      && refused.refusal() == Refusal.NO_SUCH_QUEUE);
      case ALLOW ->
          directory
              .queue(ACCOUNT, "billing")
              .thenCompose(directory::whenTopicsFollow)
              .thenApply(queue -> queue.settings().equals(SETTINGS));
      default -> scene.send(node, "billing").thenApply(_ -> true);
    };
  }
}
