package com.tidewell.tideq.cluster.directory;

import static com.tidewell.tideq.api.Backups.Result.NOT_RESTORED;
import static com.tidewell.tideq.api.Backups.Result.PRESENT;
import static com.tidewell.tideq.api.Backups.Result.RESTORED;
import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.BackupPage;
import com.tidewell.tideq.api.Backups;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Five nodes, with the catalog on 1, 2 and 3. */
class BackupTest {
  private static final Tenant ACME = new Tenant("acme", ACCOUNT);
  private static final TenantKey KEY =
      new TenantKey("first", Bytes.utf8("sealed"), ACCOUNT, Scope.ALL, 0, TenantKey.NEVER);

  private TestCluster cluster = new TestCluster(91, 5, 6);

  @BeforeEach
  void createTenant() {
    cluster.on(1, node -> node.tenants().create(ACME, KEY));
  }

  @Test
  void aBackupThatGoesOnAtAnotherNodeLacksNoQueueFromBeforeItsStart() {
    cluster.simulation.runFor(1_000);
    cluster.network.isolate(5);
    var queue = cluster.create(1, "jobs");
    Backups.Saved first = cluster.on(1, node -> node.admin().backups().save(Backups.Cursor.START));

    var second = cluster.begin(5, node -> node.admin().backups().save(first.next()));
    cluster.simulation.runFor(500);
    cluster.network.heal();

    assertThat(cluster.finish(second).page().queues())
        .containsExactly(new BackupPage.SavedQueue("acme", queue));
  }

  /** The file is the same whether or not the key was revoked after it. */
  @Test
  void aNewClusterRefusesAKeyThatWasRevokedAfterTheBackup() {
    var backup = backUp();
    cluster.on(1, node -> node.tenants().revokeKey(KEY.id()));

    cluster = new TestCluster(92, 5, 6);
    restore(backup, false);

    Tenants.Details acme = cluster.on(3, node -> node.tenants().describe("acme"));
    assertThat(acme.tenant().state() == Tenant.State.ACTIVE && acme.keys().contains(KEY)).isFalse();
  }

  private List<Backups.Saved> backUp() {
    var pages = new ArrayList<Backups.Saved>();
    for (var after = Backups.Cursor.START; after != null; after = pages.getLast().next()) {
      var from = after;
      pages.add(cluster.on(5, node -> node.admin().backups().save(from)));
    }
    return pages;
  }

  @CanIgnoreReturnValue
  private List<Backups.Outcome> restore(List<Backups.Saved> backup, boolean rehearsal) {
    var outcomes = new ArrayList<Backups.Outcome>();
    for (var saved : backup) {
      var page = BackupPage.decode(new Decoder(saved.page().toBytes()));
      outcomes.addAll(cluster.on(3, node -> node.admin().backups().restore(page, rehearsal)));
    }
    return outcomes;
  }

  private List<Queue> queues() {
    return cluster.on(2, node -> node.directory().list(ACCOUNT, "", "", 1_000));
  }

  private static long subjectOf(Queue queue) {
    return queue.parts().getFirst().subject();
  }

  @Test
  void deletedQueueComesBackEmptyAndOthersAreLeftAlone() {
    var deleted = cluster.create(1, "deleted");
    var kept = cluster.create(1, "kept");
    cluster.send(1, deleted, "gone for good");
    cluster.send(1, kept, "still here");
    var backup = backUp();
    cluster.on(1, node -> node.directory().delete(ACCOUNT, "deleted"));
    Queue changed =
        cluster.on(
            1, node -> node.directory().update(ACCOUNT, "kept", _ -> TestCluster.settings(99)));
    cluster.on(1, node -> node.tenants().revokeKey(KEY.id()));

    var plan = restore(backup, true);
    assertThat(queues()).containsExactly(changed);
    assertThat(restore(backup, false))
        .isEqualTo(plan)
        .extracting(
            Backups.Outcome::queue, Backups.Outcome::result, outcome -> !outcome.remark().isEmpty())
        .containsExactly(
            tuple("", PRESENT, true),
            tuple("deleted", RESTORED, false),
            tuple("kept", PRESENT, true));

    var restored = cluster.lookUp(2, "deleted");
    assertThat(subjectOf(restored)).isGreaterThan(changed.version());
    assertThat(cluster.drain(2, restored)).isEmpty();
    assertThat(cluster.drain(2, changed)).containsExactly("still here");
    assertThat(cluster.refusal(2, node -> node.tenants().find(KEY.id())))
        .isEqualTo(Refusal.NO_SUCH_KEY);
    assertThat(restore(backup, false)).allMatch(outcome -> outcome.result() == PRESENT);
  }

  @Test
  void removedTenantComesBackSuspendedOnceItsOldQueuesAreGone() {
    cluster.send(1, cluster.create(1, "jobs"), "gone for good");
    var backup = backUp();
    cluster.on(1, node -> node.tenants().remove("acme"));
    assertThat(restore(backup, false))
        .hasSize(2)
        .allMatch(outcome -> outcome.result() == NOT_RESTORED);

    cluster.simulation.runFor(3_000);
    assertThat(restore(backup, false)).hasSize(2).allMatch(outcome -> outcome.result() == RESTORED);
    assertThat(
            cluster.<Tenants.Access>on(4, node -> node.tenants().find(KEY.id())).tenant().state())
        .isEqualTo(Tenant.State.SUSPENDED);
    assertThat(cluster.drain(2, cluster.lookUp(2, "jobs"))).isEmpty();
  }

  @Test
  void queuesNeverGoToAnotherTenantWithTheSameAccount() {
    cluster.create(1, "jobs");
    var backup = backUp();
    cluster = new TestCluster(92, 3, 2);
    cluster.on(1, node -> node.tenants().create(new Tenant("rival", ACCOUNT), KEY));

    assertThat(restore(backup, false))
        .extracting(Backups.Outcome::remark)
        .containsExactly(
            "Another tenant has its name or its account.", "Its tenant was not restored.");
    assertThat(queues()).isEmpty();
  }

  @Test
  void smallerClusterGetsEveryQueueOnNewSubjectsWithItsDeadLetterQueue() {
    for (int i = 0; i < 300; i++) cluster.create(1, "m" + i);
    Queue dead =
        cluster.on(1, node -> node.directory().create(ACCOUNT, "n-dead", SETTINGS.withWidth(3)));
    var source =
        SETTINGS.withDeadLetter(dead.name(), new Rules.DeadLetter(dead.parts().getFirst(), 1));
    for (var name : List.of("before", "z-after"))
      cluster.on(1, node -> node.directory().create(ACCOUNT, name, source));
    var old = queues();
    var backup = backUp();

    cluster = new TestCluster(93, 3, 2);
    assertThat(restore(backup, false))
        .hasSize(304)
        .allMatch(outcome -> outcome.result() == RESTORED);

    assertThat(queues())
        .allMatch(queue -> subjectOf(queue) > old.getLast().version())
        .extracting(Queue::name)
        .isEqualTo(old.stream().map(Queue::name).toList());
    var target = cluster.lookUp(2, dead.name());
    assertThat(target.parts()).hasSize(3);
    assertThat(List.of(queues().getFirst(), queues().getLast()))
        .allMatch(queue ->
            queue.settings().rules().deadLetter().target().equals(target.parts().getFirst()));
  }

  @Test
  void sourceWhoseDeadLetterQueueIsNotInTheBackupKeepsItsMessages() {
    var dead = cluster.create(1, "dead");
    var source =
        SETTINGS.withDeadLetter(dead.name(), new Rules.DeadLetter(dead.parts().getFirst(), 1));
    cluster.on(1, node -> node.directory().create(ACCOUNT, "jobs", source));
    cluster.on(1, node -> node.directory().delete(ACCOUNT, "dead"));
    var backup = backUp();
    cluster = new TestCluster(94, 3, 1);
    restore(backup, false);

    var jobs = cluster.lookUp(1, "jobs");
    cluster.send(1, jobs, "poison");
    for (int attempt = 1; attempt < 4; attempt++)
      assertThat(
              cluster
                  .finish(cluster.call(1, jobs, new Call.Receive(1, 0, 1_000, attempt, false)))
                  .messages())
          .hasSize(1);
  }

  @Test
  void backupIsTakenWithoutAMajorityAndItsRestoreLeapsPastAnEarlierLeap() {
    restore(backUp(), false);
    var old = cluster.create(1, "jobs");
    cluster.simulation.runFor(500);
    cluster.kill(1, 2);
    var backup = backUp();
    assertThat(backup.getFirst().stale()).isTrue();
    assertThat(
            cluster.refusal(
                5, node -> node.admin().backups().restore(backup.getFirst().page(), false)))
        .isEqualTo(Refusal.UNAVAILABLE);

    cluster = new TestCluster(95, 3, 2);
    assertThat(restore(backup, false)).hasSize(2).allMatch(outcome -> outcome.result() == RESTORED);

    var restored = cluster.lookUp(2, "jobs");
    assertThat(subjectOf(restored)).isGreaterThan(subjectOf(old) + 1_000_000);
    cluster.send(2, restored, "job");
    assertThat(cluster.drain(2, restored)).containsExactly("job");
  }

  @Test
  void queueThatALossOfTheCatalogsMajorityTookIsCreatedAgain() {
    cluster.simulation.runFor(500);
    cluster.network.isolate(3);
    cluster.network.isolate(4);
    var lost = cluster.create(1, "jobs");
    var backup = backUp();
    cluster.kill(1, 2, 5);
    cluster.network.heal();
    cluster.wipe(2);
    cluster.wipe(5);
    cluster.start(2, 5);
    cluster.simulation.runFor(10_000);
    cluster.on(3, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of(1)));
    cluster.simulation.runFor(5_000);
    assertThat(queues()).isEmpty();

    assertThat(restore(backup, false))
        .extracting(Backups.Outcome::result)
        .containsExactly(PRESENT, RESTORED);
    assertThat(subjectOf(cluster.lookUp(2, "jobs"))).isGreaterThan(subjectOf(lost));
  }
}
