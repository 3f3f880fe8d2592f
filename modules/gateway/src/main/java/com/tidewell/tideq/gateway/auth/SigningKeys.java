package com.tidewell.tideq.gateway.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.tidewell.tideq.base.Bytes;
import java.security.MessageDigest;
import java.util.HexFormat;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/**
 * The keys that secrets give for a day and a region, which take four HMACs to derive. It belongs to
 * one loop. With thousands of tenants most look-ups miss the processor's cache, so each key is one
 * small entry in one slot, and all share a single {@code Mac}.
 */
final class SigningKeys {
  private static final int SLOTS = 1 << 14;

  private record Entry(String secret, String scope, Bytes key) {}

  private final @Nullable Entry[] slots = new Entry[SLOTS];
  private final Mac mac = Crypto.hmac(new byte[1]);

  /** Whether the signature is that of the text under this secret. */
  boolean confirm(Signature signature, String secret, Bytes text) {
    String scope = signature.scope();
    int slot = (signature.keyId().hashCode() + scope.hashCode()) & (SLOTS - 1);
    var entry = slots[slot];
    if (entry != null && entry.secret.equals(secret) && entry.scope.equals(scope))
      return matches(signature, entry.key, text);
    var key = derive(secret, scope);
    if (!matches(signature, key, text)) return false;
    // Only now, so that a stranger cannot push the tenants' keys out.
    slots[slot] = new Entry(secret, scope, key);
    return true;
  }

  private boolean matches(Signature signature, Bytes key, Bytes text) {
    String expected = HexFormat.of().formatHex(sign(key, text));
    return MessageDigest.isEqual(
        expected.getBytes(ISO_8859_1), signature.hex().getBytes(ISO_8859_1));
  }

  private Bytes derive(String secret, String scope) {
    byte[] key = ("AWS4" + secret).getBytes(UTF_8);
    for (String step : Splitter.on('/').split(scope)) key = sign(Bytes.wrap(key), Bytes.utf8(step));
    return Bytes.wrap(key);
  }

  private byte[] sign(Bytes key, Bytes text) {
    return Crypto.sign(Crypto.rekey(mac, key), text);
  }
}
