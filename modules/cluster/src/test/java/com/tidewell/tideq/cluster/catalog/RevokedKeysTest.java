package com.tidewell.tideq.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.TestCluster;
import org.junit.jupiter.api.Test;

/** A node knows up to when it may have missed a revocation. */
class RevokedKeysTest {
  @Test
  void itHasMissedAllBeforeItsStart() {
    var cluster = new TestCluster(1, 3, 1);
    cluster.simulation.runFor(60_000);
    long stoppedSeconds = cluster.node(1).backend(0).loop().wallMillis() / 1000;
    cluster.kill(1);
    cluster.start(1);
    cluster.awaitReady();
    cluster.simulation.runFor(60_000);

    assertThat(cluster.node(1).backend(0).tenants().unseenRevocationSeconds())
        .isBetween(stoppedSeconds, stoppedSeconds + 1);
  }

  @Test
  void andThoseForWhichItHadNoRoom() {
    var keys = new RevokedKeys(() -> 0);
    for (int second = 1; second <= 10_000; second++) keys.add("key-" + second, second);

    for (int second = 1; second <= 10_000; second++)
      assertThat(Math.max(keys.secondsOf("key-" + second), keys.unseenSeconds()))
          .isGreaterThanOrEqualTo(second);
    assertThat(keys.unseenSeconds()).isLessThan(10_000);
  }

  @Test
  void yetItKnowsAKeyThatWentJustBeforeItsStartFromOneThatNeverWas() {
    var cluster = new TestCluster(1, 3, 1);
    var key = new TenantKey("LEAKED", Bytes.utf8("sealed"), 77, Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(2, node -> node.tenants().create(new Tenant("orders", 77), key));
    cluster.on(2, node -> node.tenants().revokeKey(key.id()));
    long revokedSeconds = cluster.node(2).backend(0).loop().wallMillis() / 1000;
    cluster.simulation.runFor(1_000);
    cluster.kill(1);
    cluster.wipe(1);
    cluster.start(1);
    var tenants = cluster.node(1).backend(0).tenants();
    for (int i = 0; i < 30_000 && tenants.revokedSeconds(key.id()) == 0; i++)
      cluster.simulation.runFor(1);
    long learntSeconds = cluster.node(1).backend(0).loop().wallMillis() / 1000;
    cluster.simulation.runFor(2_000);

    assertThat(tenants.revokedSeconds(key.id())).isBetween(revokedSeconds, learntSeconds);
    assertThat(tenants.revokedSeconds("MISTYPED")).isZero();
  }
}
