package com.tidewell.tideq.cluster.recovery;

import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static com.tidewell.tideq.cluster.recovery.LostCatalog.STRANGER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.api.Orphans;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.OldDisks;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The survivor's last writes took revisions that the lost majority gave to others. */
class TailOfTheCatalogTest {
  @Test
  void unansweredCreationsGetSubjectsOfTheirOwn() {
    var loss = new LostCatalog(new TestCluster(1, 6, 2));

    loss.acceptTheLosses();

    assertThat(strangersQueues(loss)).hasSameSizeAs(loss.unanswered);
    assertThatTheStrangerGetsOnlyItsOwn(loss);
  }

  @Test
  void lossIsAcceptedStraightAfterAFinalizeThatHadNoCatalog() {
    var loss = new LostCatalog(TestCluster.unfinalized(1, 6, 2));

    loss.cluster.finalizeUpgrade();
    loss.acceptTheLosses();

    assertThat(loss.cluster.lookUp(5, "first").name()).isEqualTo("first");
    assertThatTheStrangerGetsOnlyItsOwn(loss);
  }

  @Test
  void queueFromBeforeIdsIsAnOrphanThatTheOperatorMustName() {
    var old = OldDisks.start("orphan-without-id");
    var cluster = old.cluster();
    cluster.simulation.runFor(20_000);
    cluster.finalizeUpgrade();
    LostCatalog.acceptTheLosses(cluster);
    String id = Orphans.Orphan.idOf(new Part(LostCatalog.SOUND_SHARD, old.number("subject")));

    assertThatThrownBy(() ->
            cluster.on(4, node -> node.admin().orphans().restore(id, null, "found", _ -> SETTINGS)))
        .hasMessageContaining("tenant is not known");
    cluster.on(4, node -> node.admin().orphans().restore(id, "acme", "found", _ -> SETTINGS));

    assertThat(cluster.drain(5, cluster.lookUp(5, "found")))
        .containsExactly(old.notes().get("name"));
  }

  @Test
  void onlyAnAccountWithNoTenantFromBeforeALossCanHaveLeftOrphansToOthers() {
    var cluster = new TestCluster(1, 6, 2);
    var key = new TenantKey("older", Bytes.utf8("sealed"), 4_711, Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(1, node -> node.tenants().create(new Tenant("older", key.account()), key));
    assertThat(cluster.node(4).backend(0).admin().mayHaveLeftOrphans(4_712)).isFalse();

    new LostCatalog(cluster).acceptTheLosses();

    var admin = cluster.node(4).backend(0).admin();
    assertThat(admin.mayHaveLeftOrphans(key.account())).isFalse();
    assertThat(admin.mayHaveLeftOrphans(4_712)).isTrue();
    var newer = new TenantKey("newer", Bytes.utf8("sealed"), 4_712, Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(4, node -> node.tenants().create(new Tenant("newer", newer.account()), newer));
    assertThat(admin.mayHaveLeftOrphans(newer.account())).isTrue();
  }

  private static List<Queue> strangersQueues(LostCatalog loss) {
    return loss.cluster.on(4, node -> node.directory().list(STRANGER, "", "", 100));
  }

  private static void assertThatTheStrangerGetsOnlyItsOwn(LostCatalog loss) {
    var cluster = loss.cluster;
    long newestLost = loss.forgotten.getLast().version();
    for (String name : loss.unanswered) {
      Queue queue = cluster.on(4, node -> node.directory().create(STRANGER, name, SETTINGS));
      cluster.send(4, queue, "own");
      assertThat(cluster.drain(4, queue)).containsExactly("own");
      assertThat(queue.parts().getFirst().subject()).isGreaterThan(newestLost);
    }
  }
}
