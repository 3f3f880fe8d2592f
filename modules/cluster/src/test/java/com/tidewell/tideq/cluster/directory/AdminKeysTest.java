package com.tidewell.tideq.cluster.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.AdminKeys;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AdminKeysTest {
  private static final long LATER = 4_000_000_000L;
  private static final TenantKey FOUNDING = key("founding", 0);
  private static final TenantKey SECOND = key("second", 100);

  private final TestCluster cluster = new TestCluster(1, 5, 5);

  @BeforeEach
  void addASecondKey() {
    cluster.on(4, node -> node.tenants().adminKeys().add(SECOND, FOUNDING));
  }

  @Test
  void theFoundingKeyIsStoredWithTheFirstNewOneAndGoesOnceItHasExpired() {
    assertThat(list()).containsExactly(FOUNDING, SECOND);
    long soon = cluster.node(1).backend(0).loop().wallMillis() / 1000 + 5;

    cluster.on(1, node -> node.tenants().adminKeys().expireOthers(SECOND, soon));
    cluster.on(2, node -> node.tenants().adminKeys().expireOthers(SECOND, LATER));
    assertThat(list()).containsExactly(FOUNDING.expiringBy(soon), SECOND);

    cluster.simulation.runFor(7_000);
    assertThat(list()).containsExactly(SECOND);
  }

  @Test
  void aKeyInItsGraceCannotMakeItselfAnHeir() {
    cluster.on(1, node -> node.tenants().adminKeys().expireOthers(SECOND, LATER));

    var heir = cluster.begin(5, node -> node.tenants().adminKeys().add(key("heir", 200), FOUNDING));

    cluster.eventually(10_000, heir::isDone);
    assertThat(heir.exceptionNow()).isInstanceOf(RejectedException.class);
    assertThat(list()).hasSize(2);
  }

  @Test
  void ofTwoKeysThatExpireEachOtherExactlyOneLasts() {
    var racers =
        List.of(
            cluster.begin(1, node -> node.tenants().adminKeys().expireOthers(FOUNDING, LATER)),
            cluster.begin(2, node -> node.tenants().adminKeys().expireOthers(SECOND, LATER)));

    cluster.eventually(10_000, () -> racers.stream().allMatch(CompletableFuture::isDone));

    assertThat(racers).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
    assertThat(list()).filteredOn(key -> key.expiresSeconds() == TenantKey.NEVER).hasSize(1);
  }

  private List<TenantKey> list() {
    return cluster.on(5, node -> node.tenants().adminKeys().list());
  }

  private static TenantKey key(String id, long createdSeconds) {
    return new TenantKey(
        id, Bytes.utf8("sealed"), AdminKeys.ACCOUNT, Scope.ALL, createdSeconds, TenantKey.NEVER);
  }
}
