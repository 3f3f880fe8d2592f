package com.tidewell.tideq.cluster.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.LastUse;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LastUsesTest {
  private final TestCluster cluster = new TestCluster(1, 5, 5);

  @BeforeEach
  void makeAKey() {
    var key = new TenantKey("KEY", Bytes.utf8("sealed"), 7, Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(5, node -> node.tenants().create(new Tenant("acme", 7), key));
    cluster.simulation.runFor(1_000);
  }

  @Test
  void aUseOnANodeThatIsCutOffIsWrittenOnceItIsBack() {
    cluster.network.isolate(5);
    var use = use(5);
    cluster.simulation.runFor(60_000);

    cluster.network.heal();
    cluster.simulation.runFor(30_000);

    assertThat(tenants(1).lastUse("KEY")).isEqualTo(use);
  }

  @Test
  void itThenHidesNoLaterOne() {
    cluster.network.isolate(5);
    var _ = use(5, /* agoSeconds= */ LastUse.STEP_SECONDS + 5);
    var later = use(4);
    cluster.simulation.runFor(5_000);

    cluster.network.heal();
    cluster.simulation.runFor(30_000);

    assertThat(tenants(1).lastUse("KEY")).isEqualTo(later);
  }

  @Test
  void aNodeThatIsStoppedInOrderWritesItFirst() {
    var use = use(5);

    cluster.on(5, node -> node.tenants().recordUses());
    cluster.kill(5);
    cluster.simulation.runFor(1_000);

    assertThat(tenants(1).lastUse("KEY")).isEqualTo(use);
  }

  @Test
  @KnownBug("A key's use just before its node is killed may never show as its last")
  void aUseOutlastsAKill() {
    var use = use(5);

    cluster.kill(5);
    cluster.start(5);
    cluster.simulation.runFor(30_000);

    assertThat(tenants(1).lastUse("KEY")).isEqualTo(use);
  }

  private LastUse use(int id) {
    return use(id, 0);
  }

  private LastUse use(int id, long agoSeconds) {
    var use =
        new LastUse(
            cluster.node(id).backend(0).loop().wallMillis() / 1000 - agoSeconds, "sqs", "eu");
    cluster.on(
        id,
        node -> {
          node.tenants().noteUse("KEY", use);
          return CompletableFuture.completedFuture(true);
        });
    return use;
  }

  private Tenants tenants(int id) {
    return cluster.node(id).backend(0).tenants();
  }
}
