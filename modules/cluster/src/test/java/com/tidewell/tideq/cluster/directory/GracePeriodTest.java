package com.tidewell.tideq.cluster.directory;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.TestCluster;
import org.junit.jupiter.api.Test;

class GracePeriodTest {
  private final TestCluster cluster = new TestCluster(1, 3, 2);
  private final Queue jobs;

  GracePeriodTest() {
    var key = new TenantKey("key", Bytes.utf8("sealed"), ACCOUNT, Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(1, node -> node.tenants().create(new Tenant("acme", ACCOUNT), key));
    jobs = cluster.create(1, "jobs");
    cluster.send(1, jobs, "order");
  }

  @Test
  void aRemovedTenantIsSuspendedAndDestroyedOnlyAfterItsGracePeriod() {
    Tenant removed = cluster.on(1, node -> node.tenants().removeLater("acme", 60, null));
    cluster.simulation.runFor(59_000);

    assertThat(removed.state()).isEqualTo(Tenant.State.SUSPENDED);
    assertThat(tenants().withName("acme")).isEqualTo(removed);
    assertThat(tenants().graceSecondsOf(ACCOUNT).orElseThrow()).isBetween(1L, 2L);
    cluster.eventually(10_000, () -> cluster.node(2).catalog().tables().queues.sorted().isEmpty());
    assertThat(tenants().withName("acme")).isNull();
    assertThat(tenants().known("key")).isNull();
    assertThat(tenants().graceSecondsOf(ACCOUNT)).isEmpty();
  }

  @Test
  void aResumptionCallsItOffAndALaterSuspensionBeginsNoOther() {
    cluster.on(1, node -> node.tenants().removeLater("acme", 20, null));
    cluster.simulation.runFor(15_000);

    cluster.on(3, node -> node.tenants().update("acme", old -> old.with(Tenant.State.ACTIVE)));
    cluster.on(3, node -> node.tenants().update("acme", old -> old.with(Tenant.State.SUSPENDED)));
    cluster.simulation.runFor(40_000);

    assertThat(tenants().known("key")).isNotNull();
    assertThat(cluster.drain(1, jobs)).containsExactly("order");
  }

  @Test
  void theHoursThatHavePassedOutlastARestartAndAnOutageDoesNotCount() {
    cluster.on(1, node -> node.tenants().removeLater("acme", 3_660, null));
    cluster.simulation.runFor(3_605_000);
    cluster.kill(1, 2, 3);
    cluster.simulation.runFor(86_400_000);

    cluster.start(1, 2, 3);
    cluster.awaitReady();

    assertThat(tenants().graceSecondsOf(ACCOUNT).orElseThrow()).isBetween(30L, 60L);
    cluster.eventually(70_000, () -> tenants().withName("acme") == null);
  }

  @Test
  void norDoesAnOutageThatEveryNodeOutlives() {
    cluster.on(1, node -> node.tenants().removeLater("acme", 60, null));
    cluster.simulation.runFor(2_000);
    cluster.process(2).pause();
    cluster.process(3).pause();
    cluster.simulation.runFor(70_000);
    cluster.process(2).resume();
    cluster.process(3).resume();
    cluster.awaitReady();
    cluster.simulation.runFor(30_000);

    assertThat(tenants().withName("acme")).isNotNull();
    cluster.eventually(45_000, () -> tenants().withName("acme") == null);
  }

  private Tenants tenants() {
    return cluster.node(2).backend(0).tenants();
  }
}
