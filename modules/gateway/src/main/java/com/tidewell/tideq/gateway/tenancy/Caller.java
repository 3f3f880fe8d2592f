package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.api.AdminKeys;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.gateway.auth.Secret;

/** Whom a request says that it is from, as of one version of the tenants. */
public final class Caller {
  final Tenant tenant;
  final TenantKey key;
  final Share share;
  final long version;
  private final Secret secret;

  Caller(Tenants.Access access, Secret secret, Share share, long version) {
    this.tenant = access.tenant();
    this.key = access.key();
    this.secret = secret;
    this.share = share;
    this.version = version;
  }

  public Secret secret() {
    return secret;
  }

  public String keyId() {
    return key.id();
  }

  public String tenantName() {
    return tenant.name();
  }

  public long account() {
    return key.account();
  }

  public Scope scope() {
    return key.scope();
  }

  public TenantKey key() {
    return key;
  }

  public boolean isAdmin() {
    return key.account() == AdminKeys.ACCOUNT;
  }
}
