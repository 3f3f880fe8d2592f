package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A key as the catalog holds it.
 *
 * @param sealedSecret encrypted by the gateway, which alone can read it
 * @param expiresSeconds when a rotated key stops working, by the time of day; else {@link #NEVER}
 */
public record TenantKey(
    String id,
    Bytes sealedSecret,
    long account,
    Scope scope,
    long createdSeconds,
    long expiresSeconds,
    Traits traits)
    implements Encodable {
  public static final long NEVER = Long.MAX_VALUE;

  /** Asked for as a key's expiry, it has the key removed, so that no clock has a say. */
  public static final long AT_ONCE = 0;

  /**
   * What only a key of version 9 can have.
   *
   * @param madeBy the IDs of the tenant's own keys that it was made with: see {@link Lineage}
   * @param inactiveSeconds when its tenant switched it off, or {@link #NEVER}
   * @param role if it has one, nobody is given its secret: it only vouches for sessions
   * @param duty that of an admin key
   */
  public record Traits(String madeBy, long inactiveSeconds, @Nullable Role role, Duty duty)
      implements Encodable {
    public static final Traits NONE = new Traits("", NEVER, null);

    public Traits(String madeBy, long inactiveSeconds, @Nullable Role role) {
      this(madeBy, inactiveSeconds, role, Duty.ALL);
    }

    @Override
    public void encode(Encoder out) {
      out.text(madeBy).number(inactiveSeconds).bool(role != null);
      if (role != null) out.value(role);
      out.choice(duty);
    }

    static Traits decode(Decoder in) {
      return new Traits(
          in.text(), in.number(), in.bool() ? Role.decode(in) : null, in.choice(Duty.values()));
    }
  }

  public TenantKey(
      String id,
      Bytes sealedSecret,
      long account,
      Scope scope,
      long createdSeconds,
      long expiresSeconds) {
    this(id, sealedSecret, account, scope, createdSeconds, expiresSeconds, Traits.NONE);
  }

  /** The one among those that has the role of that name. */
  public static @Nullable TenantKey ofRole(String name, List<TenantKey> keys) {
    return keys.stream()
        .filter(key -> key.traits.role != null && key.traits.role.name().equals(name))
        .findAny()
        .orElse(null);
  }

  public boolean worksAt(long wallMillis) {
    return isActive() && wallMillis / 1000 < expiresSeconds;
  }

  public boolean isActive() {
    return traits.inactiveSeconds == NEVER;
  }

  /** When it stopped working or will, for either reason. */
  public long endSeconds() {
    return Math.min(expiresSeconds, traits.inactiveSeconds);
  }

  /** Never extends the key's life. */
  public TenantKey expiringBy(long seconds) {
    return new TenantKey(
        id,
        sealedSecret,
        account,
        scope,
        createdSeconds,
        Math.min(seconds, expiresSeconds),
        traits);
  }

  public TenantKey with(Traits next) {
    return new TenantKey(id, sealedSecret, account, scope, createdSeconds, expiresSeconds, next);
  }

  public TenantKey switched(boolean on, long nowSeconds) {
    return on == isActive()
        ? this
        : with(new Traits(traits.madeBy, on ? NEVER : nowSeconds, traits.role, traits.duty));
  }

  /** Traits come first, after an empty text, which no ID is. */
  @Override
  public void encode(Encoder out) {
    if (!traits.equals(Traits.NONE)) out.text("").value(traits);
    out.text(id).bytes(sealedSecret).number(account).value(scope);
    out.number(createdSeconds).number(expiresSeconds);
  }

  public static TenantKey decode(Decoder in) {
    String first = in.text();
    var traits = first.isEmpty() ? Traits.decode(in) : Traits.NONE;
    return new TenantKey(
        first.isEmpty() ? in.text() : first,
        in.bytes(),
        in.number(),
        Scope.decode(in),
        in.number(),
        in.number(),
        traits);
  }
}
