package com.tidewell.tideq.cluster.directory;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Both followers of the catalog crash at one moment after another of a change. What its leader has
 * appended then commits when they return, long after the call was given up.
 */
class CutOffChangeTest {
  private static final int MOMENTS = 12;

  @Test
  void aDeletionTakesNoSendThatWasAcknowledgedAfterItsTime() {
    atEachMoment(
        Scene::delete,
        scene -> {
          boolean acknowledged = scene.trySend();
          scene.restore();
          if (acknowledged) assertThat(scene.drain(scene.queue)).containsExactly("late");
        });
  }

  @Test
  void norDoesAShorterRetention() {
    atEachMoment(
        Scene::shortenRetention,
        scene -> {
          boolean acknowledged = scene.trySend();
          int seenSeconds = acknowledged ? scene.retentionSeconds() : 0;
          scene.restore();
          if (acknowledged) assertThat(scene.retentionSeconds()).isEqualTo(seenSeconds);
          assertThat(scene.trySend()).isTrue();
        });
  }

  @Test
  void aDeletionTakesNoDeadLetterThatWasSentAfterItsTime() {
    atEachMoment(
        Scene::delete,
        scene -> {
          scene.sendDeadLetter();
          scene.restore();
          scene.cluster.on(
              scene.gateway,
              node -> node.directory().update(ACCOUNT, scene.source.name(), _ -> SETTINGS));
          var left = new ArrayList<>(scene.drain(scene.source));
          left.addAll(scene.drain(scene.queue));
          assertThat(left).containsExactly("late");
        });
  }

  @Test
  void aTenantWhoseKeyStillWorksAfterItsRemovalsTimeIsNotRemoved() {
    atEachMoment(
        scene -> scene.begin(node -> node.tenants().remove("acme")),
        scene -> {
          boolean worked = scene.keyWorks();
          scene.restore();
          if (worked) assertThat(scene.backend().tenants().withAccount(ACCOUNT)).isNotNull();
        });
  }

  /** The gateway and the queue's shard have heard nothing, so they take the tenant's key. */
  @Test
  void aRemovalTakesNoSendThatWasAcknowledgedAfterItsTime() {
    var scene = new Scene();
    var cluster = scene.cluster;
    int leader = cluster.leader(Admin.CATALOG);
    for (int near : cluster.hosts(Groups.CATALOG_SHARD)) {
      for (int far : cluster.hosts(TestCluster.shardOf(scene.queue))) {
        cluster.network.cut(near, far);
        cluster.network.cut(far, near);
      }
    }
    var _ = cluster.begin(leader, node -> node.tenants().remove("acme"));
    cluster.simulation.runFor(CallLimits.UNDER_WAY_MILLIS + 1_000);

    assertThat(scene.keyWorks() && scene.trySend()).isTrue();
    cluster.network.heal();
    cluster.simulation.runFor(10_000);

    assertThat(scene.drain(scene.queue)).containsExactly("late");
  }

  @Test
  void norDoesOneThatCommitsLate() {
    atEachMoment(
        scene -> scene.begin(node -> node.tenants().remove("acme")),
        scene -> {
          boolean acknowledged = scene.trySend();
          scene.restore();
          if (acknowledged) assertThat(scene.drain(scene.queue)).containsExactly("late");
        });
  }

  @Test
  void aDeletionThatIsTooSlowForItsFirstHoldIsMadeByARetry() {
    var scene = new Scene();
    var cluster = scene.cluster;
    int far = scene.followers.getFirst();
    for (int host : cluster.hosts(TestCluster.shardOf(scene.queue)))
      cluster.network.delay(far, host, 3_000);
    cluster.simulation.runFor(5_000);
    Function<Backend, CompletableFuture<Boolean>> delete =
        node -> node.directory().delete(ACCOUNT, scene.queue.name());

    if (!scene.succeeds(cluster.begin(far, delete)))
      assertThat(scene.succeeds(cluster.begin(far, delete))).isTrue();
  }

  @Test
  void aHoldEndsThoughTheCatalogsLeaderCannotReachItsShard() {
    var scene = new Scene();
    var cluster = scene.cluster;
    int leader = cluster.leader(Admin.CATALOG);
    for (int host : cluster.hosts(TestCluster.shardOf(scene.queue))) {
      cluster.network.cut(leader, host);
      cluster.network.cut(host, leader);
    }
    cluster.running().forEach(id -> cluster.starvePort(id, Ports.RELAY));
    var _ = cluster.begin(leader, node -> node.directory().delete(ACCOUNT, scene.queue.name()));
    cluster.simulation.runFor(1_000);

    assertThat(scene.trySend()).isTrue();
  }

  @Test
  void workersGoOnWhileTheirQueueIsHeld() {
    atEachMoment(
        Scene::shortenRetention,
        scene -> {
          var route =
              scene.begin(node -> node.directory().queueToTakeFrom(ACCOUNT, scene.queue.name()));
          assertThat(scene.cluster.drain(scene.gateway, scene.cluster.finish(route))).isEmpty();
        });
  }

  @Test
  void aChangeThatIsRefusedAfterItsHoldLeavesItsQueueRunning() {
    var cluster = new TestCluster(1, 3, 3);
    cluster.create(1, "jobs");
    var looks = new AtomicInteger();
    UnaryOperator<QueueSettings> change =
        old -> {
          if (looks.incrementAndGet() > 1) throw new IllegalArgumentException("refused");
          return old.with(draft -> draft.retentionSeconds = 60);
        };

    var update = cluster.begin(1, node -> node.directory().update(ACCOUNT, "jobs", change));
    cluster.simulation.runUntil(update::isDone);

    assertThat(update.exceptionNow()).hasMessage("refused");
    long refusedMillis = cluster.simulation.nowMillis();
    cluster.send(1, cluster.lookUp(1, "jobs"), "job");
    assertThat(cluster.simulation.nowMillis() - refusedMillis).isLessThan(500);
  }

  /** A node cannot tell an entry that will commit from one that will be replaced. */
  @Test
  void aRevocationThatGotNoAnswerIsDecidedOnceTheCatalogIsBackAndNeverUndone() {
    atEachMoment(
        scene -> scene.begin(node -> node.tenants().revokeKey("KEY")),
        scene -> {
          boolean worked = scene.keyWorks();
          scene.restore();
          boolean works = scene.keyWorks();
          if (!worked) assertThat(works).isFalse();
          scene.cluster.simulation.runFor(60_000);
          assertThat(scene.keyWorks()).isEqualTo(works);
        });
  }

  @Test
  @KnownBug(
      "A queue takes no sends if the catalog loses its majority while its retention is shortened")
  void aQueueGoesOnTakingSends() {
    atEachMoment(Scene::shortenRetention, scene -> assertThat(scene.trySend()).isTrue());
  }

  private static void atEachMoment(
      Function<Scene, CompletableFuture<?>> change, Consumer<Scene> afterItsTime) {
    var undisturbed = new Scene();
    long beganMicros = undisturbed.cluster.simulation.nowMicros();
    undisturbed.cluster.finish(change.apply(undisturbed));
    long micros = undisturbed.cluster.simulation.nowMicros() - beganMicros;
    for (int moment = 0; moment < MOMENTS; moment++) {
      var scene = new Scene();
      var simulation = scene.cluster.simulation;
      simulation.afterMicros(
          micros * moment / MOMENTS, () -> scene.followers.forEach(scene.cluster::kill));
      var _ = change.apply(scene);
      simulation.runFor(CallLimits.UNDER_WAY_MILLIS + 1_000);
      afterItsTime.accept(scene);
    }
  }

  /** A queue on a shard that needs none of the catalog's nodes, and a source of dead letters. */
  private static final class Scene {
    final TestCluster cluster = new TestCluster(3, 6, 8);
    final List<Integer> followers;
    final int gateway;
    final Queue queue;
    final Queue source;

    Scene() {
      var key = new TenantKey("KEY", Bytes.utf8("sealed"), ACCOUNT, Scope.ALL, 0, TenantKey.NEVER);
      cluster.on(1, node -> node.tenants().create(new Tenant("acme", ACCOUNT), key));
      var catalog = cluster.hosts(Groups.CATALOG_SHARD);
      var away =
          Stream.iterate(0, i -> i + 1)
              .map(i -> cluster.create(1, "queue-" + i))
              .filter(each ->
                  cluster.hosts(TestCluster.shardOf(each)).stream().noneMatch(catalog::contains))
              .limit(2)
              .toList();
      queue = away.getFirst();
      gateway = cluster.hosts(TestCluster.shardOf(queue)).getFirst();
      var settings =
          SETTINGS.withDeadLetter(queue.name(), new Rules.DeadLetter(queue.parts().getFirst(), 1));
      source =
          cluster.on(
              gateway,
              node -> node.directory().update(ACCOUNT, away.getLast().name(), _ -> settings));
      cluster.simulation.runFor(1_000);
      int leader = cluster.leader(Admin.CATALOG);
      followers = catalog.stream().filter(id -> id != leader).toList();
    }

    <T> CompletableFuture<T> begin(Function<Backend, CompletableFuture<T>> call) {
      return cluster.begin(gateway, call);
    }

    CompletableFuture<?> delete() {
      return begin(node -> node.directory().delete(ACCOUNT, queue.name()));
    }

    CompletableFuture<?> shortenRetention() {
      return begin(node ->
          node.directory()
              .update(
                  ACCOUNT, queue.name(), old -> old.with(draft -> draft.retentionSeconds = 60)));
    }

    /** One follower returns first, so that the longer log wins. */
    void restore() {
      for (int id : followers) {
        cluster.start(id);
        cluster.simulation.runFor(8_000);
      }
    }

    boolean trySend() {
      var route = lookUp(queue);
      return succeeds(route)
          && succeeds(cluster.call(gateway, route.join(), cluster.sendOf("late")));
    }

    void sendDeadLetter() {
      cluster.send(gateway, source, "late");
      for (long attempt = 1; attempt <= 2; attempt++)
        cluster.finish(cluster.call(gateway, source, new Call.Receive(1, 0, 0, attempt, false)));
      cluster.simulation.runFor(2_000);
    }

    /** Empty if the queue is gone. */
    List<String> drain(Queue which) {
      var route = lookUp(which);
      return succeeds(route) ? cluster.drain(gateway, route.join()) : List.of();
    }

    int retentionSeconds() {
      return cluster.finish(lookUp(queue)).settings().rules().retentionSeconds();
    }

    boolean keyWorks() {
      var access = backend().tenants().known("KEY");
      return access != null && access.tenant().state() == Tenant.State.ACTIVE;
    }

    Backend backend() {
      return cluster.node(gateway).backend(1);
    }

    private CompletableFuture<Queue> lookUp(Queue which) {
      return begin(node -> node.directory().queue(ACCOUNT, which.name()));
    }

    private boolean succeeds(CompletableFuture<?> call) {
      cluster.simulation.runUntil(call::isDone);
      return call.state() == Future.State.SUCCESS;
    }
  }
}
