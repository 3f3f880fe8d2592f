package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.api.AdminKeys;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.api.rate.Rates;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Prefetchable;
import com.tidewell.tideq.gateway.auth.Secret;
import com.tidewell.tideq.gateway.auth.Session;
import com.tidewell.tideq.gateway.auth.Signature;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import org.jspecify.annotations.Nullable;

/**
 * Whom a request says that it is from, as of one version of the tenants. It has its own copy of all
 * that a call needs, since each of the catalog's records would be a cache miss.
 */
public final class Caller extends KeyTable.Entry implements Prefetchable {
  /** No tenant's. It stands for all who have no key. */
  static final long NOBODY = -2;

  /** A secret, and the session that it is of, if any. */
  record Proof(Secret secret, @Nullable Session session, Bytes token) {
    Proof(Secret secret) {
      this(secret, null, Bytes.EMPTY);
    }
  }

  final long version;
  final TenantUsage usage;
  final Usage.Meter meter;
  final long expiresSeconds;
  final int maxConnections;

  /** So many on a node, or calls on a loop, need no look at the node's share. */
  final int fewConnections;

  final int requestsPerSecond;
  final int bytesPerSecond;
  final boolean active;
  final boolean full;

  /** When its next call is noted as its key's last use. */
  long nextNoteSeconds;

  final Proof proof;

  private final Bytes token;
  private final long sessionEndSeconds;
  private final long account;
  private final Secret secret;
  private final String keyId;
  private final Scope scope;
  private final TenantKey key;
  private final String tenantName;

  Caller(Tenants.Access access, Proof proof, TenantUsage usage, Rates rates, long version) {
    this.proof = proof;
    secret = proof.secret;
    token = proof.token;
    sessionEndSeconds = proof.session == null ? TenantKey.NEVER : proof.session.endSeconds();
    this.usage = usage;
    this.version = version;
    meter = usage.meter;
    key = access.key();
    keyId = key.id();
    account = key.account();
    // Most keys have no limits, and then share the one object.
    scope = key.scope().equals(Scope.ALL) ? Scope.ALL : key.scope();
    expiresSeconds = key.isActive() ? Math.min(key.expiresSeconds(), sessionEndSeconds) : 0;
    var tenant = access.tenant();
    tenantName = tenant.name();
    maxConnections = tenant.quotas().connections();
    fewConnections = (int) rates.sliceOf(maxConnections);
    requestsPerSecond = tenant.quotas().requestsPerSecond();
    bytesPerSecond = tenant.quotas().bytesPerSecond();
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
  String accessKey() {
    return proof.session == null ? keyId : proof.session.accessKey();
  }

  /** Of its key in the catalog, which for a session is its role's. */
  public String keyId() {
    return keyId;
  }

  /**
   * Throws unless the request has its token, or none if it is no session. A request that was signed
   * after its session's end is refused by every node at any time, so its refusal is in no doubt.
   */
  public void checkSession(Signature signature) {
    if (!signature.hasToken(token))
      throw SqsError.UNKNOWN_KEY
          .because(
              proof.session == null
                  ? "The request has a session token, but its key takes none. Unset AWS_SESSION_TOKEN."
                  : "The request's session token is missing, or is not that of its key.")
          .conclusively();
    if (hasSessionEndedBy(signature.signedSeconds())) throw sessionEnded();
  }

  boolean isSession() {
    return proof.session != null;
  }

  boolean hasSessionEndedBy(long seconds) {
    return seconds >= sessionEndSeconds;
  }

  static SqsException sessionEnded() {
    return SqsError.EXPIRED_TOKEN.because("The security token included in the request is expired.");
  }

  /** Whether its request has no signature. */
  public boolean isNobody() {
    return account == NOBODY;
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
