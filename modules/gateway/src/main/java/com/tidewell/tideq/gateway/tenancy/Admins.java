package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.api.AdminKeys;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.auth.Credentials;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The admin keys that a node accepts. Safe for any thread. */
public final class Admins {
  private final AdminKeys catalog;
  private final Vault vault;
  private final TenantKey founding;

  public Admins(AdminKeys catalog, Bytes clusterSecret) {
    this.catalog = catalog;
    vault = new Vault(clusterSecret);
    founding = vault.seal(Credentials.founding(clusterSecret), Scope.ALL, 0);
  }

  /** It names the cluster, also once it no longer works. */
  public String foundingKeyId() {
    return founding.id();
  }

  /** The founding key stands in for the catalog's until there are some. */
  public List<TenantKey> orFounding(List<TenantKey> stored) {
    return stored.isEmpty() ? List.of(founding) : stored;
  }

  /** The secrets of the keys that have not expired. */
  public List<String> secrets(long wallMillis) {
    return orFounding(catalog.known()).stream()
        .filter(key -> key.worksAt(wallMillis))
        .map(vault::open)
        .toList();
  }

  @Nullable TenantKey known(String keyId) {
    return orFounding(catalog.known()).stream()
        .filter(key -> key.id().equals(keyId))
        .findAny()
        .orElse(null);
  }
}
