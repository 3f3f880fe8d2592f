package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.api.AdminKeys;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.base.Prefetchable;
import com.tidewell.tideq.gateway.auth.Secret;

/**
 * Whom a request says that it is from, as of one version of the tenants. It has its own copy of all
 * that a call needs, since each of the catalog's records would be a cache miss.
 */
public final class Caller extends KeyTable.Entry implements Prefetchable {
  final long version;
  final TenantUsage usage;
  final Usage.Meter meter;
  final long expiresSeconds;
  final int maxConnections;
  final int requestsPerSecond;
  final boolean active;
  final boolean full;
  private final long account;
  private final Secret secret;
  private final String keyId;
  private final Scope scope;
  private final TenantKey key;
  private final String tenantName;

  Caller(Tenants.Access access, Secret secret, TenantUsage usage, long version) {
    this.secret = secret;
    this.usage = usage;
    this.version = version;
    meter = usage.meter;
    key = access.key();
    keyId = key.id();
    account = key.account();
    // Most keys have no limits, and then share the one object.
    scope = key.scope().equals(Scope.ALL) ? Scope.ALL : key.scope();
    expiresSeconds = key.expiresSeconds();
    var tenant = access.tenant();
    tenantName = tenant.name();
    maxConnections = tenant.quotas().connections();
    requestsPerSecond = tenant.quotas().requestsPerSecond();
    active = tenant.state() == Tenant.State.ACTIVE;
    full = tenant.full();
  }

  @Override
  public long prefetch() {
    return account + version + usage.calls + usage.openCalls;
  }

  public Secret secret() {
    return secret;
  }

  @Override
  public String keyId() {
    return keyId;
  }

  public String tenantName() {
    return tenantName;
  }

  public long account() {
    return account;
  }

  public Scope scope() {
    return scope;
  }

  public TenantKey key() {
    return key;
  }

  /** Whether its tenant was, as the call arrived. */
  public boolean isActive() {
    return active;
  }

  public boolean isAdmin() {
    return account == AdminKeys.ACCOUNT;
  }
}
