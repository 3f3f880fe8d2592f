package com.tidewell.tideq.gateway.tenancy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.tidewell.tideq.api.LastUse;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.api.rate.Rates;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.auth.Credentials;
import com.tidewell.tideq.gateway.auth.Secret;
import com.tidewell.tideq.gateway.auth.Session;
import com.tidewell.tideq.gateway.auth.Signature;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The keys that one loop has met, with their secrets opened, so that a call needs one look-up. */
public final class Callers {
  private static final long NOTE_EVERY_SECONDS = 60;

  private final Tenants tenants;
  private final Vault vault;
  private final Usage usage;
  private final Rates rates;
  private final Admins admins;
  private final CallerRoom room;
  private final KeyTable byKeyId = new KeyTable();
  private final Map<Long, TenantUsage> usages = new HashMap<>();
  private @Nullable Caller nobody;

  public Callers(
      Tenants tenants,
      Bytes clusterSecret,
      Usage usage,
      Rates rates,
      CallerRoom room,
      Executor loop) {
    this.room = room;
    room.addUser(loop, which -> byKeyId.removeIf(which).forEach(room::release));
    this.rates = rates;
    this.tenants = tenants;
    this.usage = usage;
    vault = new Vault(clusterSecret);
    admins = new Admins(tenants.adminKeys(), clusterSecret);
  }

  /**
   * Null if this node's copy of the catalog lacks the key. Then {@link #find} decides. A word can
   * be read at any place in the ID.
   */
  public @Nullable Caller known(byte[] text, int start, int end) {
    long version = tenants.version();
    var kept = byKeyId.get(text, start, end);
    if (kept != null && kept.version == version) return kept;
    if (kept != null) {
      byKeyId.remove(kept);
      room.release(kept);
    }
    String keyId = new String(text, start, end - start, ISO_8859_1);
    var access =
        Credentials.namesAdmin(keyId)
            ? adminAccess(keyId)
            : tenants.known(Session.storedKeyOf(keyId));
    if (access == null) return null;
    var proof = kept != null && kept.key().equals(access.key()) ? kept.proof : open(access, keyId);
    if (proof == null) return null;
    var caller = make(access, proof, version);
    if (kept != null) caller.nextNoteSeconds = kept.nextNoteSeconds;
    if (room.tryTake(caller)) byKeyId.add(text, start, end, caller);
    return caller;
  }

  /** For {@link #prefetch}. It holds until the next look-up. */
  public int placeOf(byte[] text, int start, int end) {
    return byKeyId.home(text, start, end);
  }

  /**
   * Brings what {@link #known} will give into the processor's cache. No branch is hard to guess, so
   * the misses overlap.
   */
  public long prefetch(int[] places, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      var kept = byKeyId.firstAt(places[i]);
      if (kept != null) sum += kept.version + kept.account();
    }
    for (int i = 0; i < count; i++) {
      var kept = byKeyId.firstAt(places[i]);
      if (kept != null)
        sum +=
            kept.prefetch()
                + kept.meter.connections()
                + kept.secret().prefetch()
                + kept.keyId().length();
    }
    return sum;
  }

  public @Nullable Caller known(String keyId) {
    byte[] text = keyId.getBytes(ISO_8859_1);
    return known(Arrays.copyOf(text, text.length + Long.BYTES), 0, text.length);
  }

  public CompletableFuture<Caller> find(String keyId, long pinnedBytes) {
    if (Credentials.namesAdmin(keyId))
      return tenants.adminKeys().list(pinnedBytes).thenApply(_ -> admin(keyId));
    long version = tenants.version();
    return tenants
        .find(Session.storedKeyOf(keyId), pinnedBytes)
        .thenApply(access -> {
          var proof = open(access, keyId);
          if (proof == null) throw new RefusedException(Refusal.NO_SUCH_KEY);
          return make(access, proof, version);
        });
  }

  /** For the requests that have no signature. They share the default quotas. */
  public Caller nobody() {
    if (nobody == null) {
      var key =
          new TenantKey(
              "", Bytes.EMPTY, Caller.NOBODY, new Scope(List.of(), ""), 0, TenantKey.NEVER);
      nobody =
          make(
              new Tenants.Access(new Tenant("", Caller.NOBODY), key),
              new Caller.Proof(new Secret("")),
              0);
    }
    return nobody;
  }

  /** For a call whose signature is good, and whose key works. */
  public void noteUse(Caller caller, Signature signature, long wallSeconds) {
    // A longer wait was set by a clock that was ahead.
    long waitSeconds = caller.nextNoteSeconds - wallSeconds;
    if (waitSeconds > 0 && waitSeconds <= NOTE_EVERY_SECONDS) return;
    caller.nextNoteSeconds = wallSeconds + NOTE_EVERY_SECONDS;
    tenants.noteUse(
        caller.keyId(),
        new LastUse(wallSeconds, signature.service().signingName(), signature.region()));
  }

  long version() {
    return tenants.version();
  }

  /**
   * Why the key no longer works on that owner's queues, as far as this node's copy knows; or null.
   */
  @Nullable SqsException objection(Caller earlier, long owner, long wallMillis) {
    var caller = current(earlier);
    if (caller == null || wallMillis / 1000 >= caller.expiresSeconds) {
      if (earlier.hasSessionEndedBy(wallMillis / 1000)) return Caller.sessionEnded();
      return SqsError.UNKNOWN_KEY.because(
          caller == null || caller.key().isActive()
              ? "The access key has expired or been revoked."
              : "The access key is inactive.");
    }
    if (!caller.active) return SqsError.ACCESS_DENIED.because("The tenant is suspended.");
    return owner == caller.account() || isActive(owner)
        ? null
        : SqsError.ACCESS_DENIED.because("The queue's owner is suspended or removed.");
  }

  private boolean isActive(long account) {
    var tenant = tenants.withAccount(account);
    return tenant != null && tenant.state() == Tenant.State.ACTIVE;
  }

  /** A rotation may have set it since the call began. */
  long expirySeconds(Caller earlier) {
    var caller = current(earlier);
    return caller == null ? 0 : caller.expiresSeconds;
  }

  private @Nullable Caller current(Caller earlier) {
    return earlier.version == tenants.version() || earlier.isNobody()
        ? earlier
        : known(earlier.accessKey());
  }

  boolean isFull(Caller caller, long ownerAccount) {
    if (ownerAccount == caller.account()) return caller.full;
    var owner = tenants.withAccount(ownerAccount);
    return owner != null && owner.full();
  }

  private Tenants.@Nullable Access adminAccess(String keyId) {
    var key = admins.known(keyId);
    return key == null ? null : new Tenants.Access(new Tenant("", key.account()), key);
  }

  private Caller admin(String keyId) {
    var caller = known(keyId);
    if (caller == null) throw new RefusedException(Refusal.NO_SUCH_KEY);
    return caller;
  }

  /** Null for the key of a role itself, or of a session that it has not begun. */
  private Caller.@Nullable Proof open(Tenants.Access access, String accessKey) {
    String secret = vault.open(access.key());
    if (access.key().traits().role() == null)
      return accessKey.equals(access.key().id()) ? new Caller.Proof(new Secret(secret)) : null;
    var session = Session.named(accessKey);
    return session == null || !session.wasBegunWith(secret)
        ? null
        : new Caller.Proof(
            new Secret(session.secret(secret)), session, Bytes.utf8(session.token(secret)));
  }

  private Caller make(Tenants.Access access, Caller.Proof proof, long version) {
    return new Caller(access, proof, usageOf(access.key().account()), rates, version);
  }

  private TenantUsage usageOf(long account) {
    return usages.computeIfAbsent(account, _ -> usage.newTenantUsage(account, rates));
  }
}
