package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.gateway.auth.Credentials;
import com.tidewell.tideq.gateway.tenancy.Vault;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdminKeyTest {
  private static final AccessKey FOUNDING = Gateway.adminKey(TestNode.SECRET);
  private static final AccessKey ROTATED = Credentials.forAdmin();

  private final TestNode node = new TestNode();
  private final FakeAdminKeys catalog = node.tenants.adminKeys();

  @Test
  void theFoundingKeyWorksUntilItsGraceHasPassed() {
    assertThat(errorOf(FOUNDING)).isEmpty();
    assertThat(errorOf(ROTATED)).isEqualTo("InvalidClientTokenId");

    catalog.keys.add(sealed(ROTATED));
    catalog.keys.add(sealed(FOUNDING).expiringBy(node.loop.wallMillis() / 1000 + 5));

    assertThat(errorOf(FOUNDING)).isEmpty();
    node.loop.runFor(5_000);
    assertThat(errorOf(FOUNDING)).isEqualTo("InvalidClientTokenId");
    assertThat(errorOf(ROTATED)).isEmpty();
  }

  @Test
  void theFoundingKeyDoesNotComeBackWhenItsEntryIsRemoved() {
    catalog.keys.add(sealed(ROTATED));

    assertThat(errorOf(FOUNDING)).isEqualTo("InvalidClientTokenId");
  }

  @Test
  void aWipedNodeDoesNothingForAFoundingKeyThatTurnsOutReplaced() {
    catalog.copy = new CompletableFuture<>();
    var socket =
        node.connect().write(node.request(FOUNDING, "TideqAdmin.CreateTenant", "{'name':'a'}"));
    assertThat(socket.read()).isNull();

    catalog.keys.add(sealed(ROTATED));
    catalog.copy.complete(true);

    assertThat(socket.read().code()).isEqualTo("InvalidClientTokenId");
  }

  private String errorOf(AccessKey key) {
    return node.exchange(node.request(key, "TideqAdmin.ListAdminKeys", "{}")).code();
  }

  private static TenantKey sealed(AccessKey key) {
    return new Vault(TestNode.SECRET).seal(key, Scope.ALL, 0);
  }
}
