package com.tidewell.tideq.gateway.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.tidewell.tideq.base.Bytes;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import javax.crypto.Mac;

/**
 * The keys that secrets give for a day and a region, which take four HMACs to derive. It belongs to
 * one loop. With thousands of tenants most look-ups miss the processor's cache, so each key is one
 * small array in one slot, and all share a single {@code Mac}.
 */
final class SigningKeys {
  private static final int SLOTS = 1 << 14;
  private static final int KEY_BYTES = 32;

  /** Each holds the secret and the scope, and then their key. */
  private final byte[][] slots = new byte[SLOTS][];

  private final Mac mac = Crypto.hmac(new byte[KEY_BYTES]);

  SigningKeys() {
    Arrays.fill(slots, new byte[0]);
  }

  /** Whether the signature is that of the text under this secret. */
  boolean confirm(Signature signature, String secret, Bytes text) {
    byte[] id = (secret + "\n" + signature.scope()).getBytes(UTF_8);
    int slot = Arrays.hashCode(id) & (SLOTS - 1);
    byte[] entry = slots[slot];
    boolean known =
        entry.length == id.length + KEY_BYTES
            && Arrays.equals(entry, 0, id.length, id, 0, id.length);
    if (!known)
      entry =
          ByteBuffer.allocate(id.length + KEY_BYTES)
              .put(id)
              .put(derive(secret, signature.scope()))
              .array();
    String expected = HexFormat.of().formatHex(sign(Bytes.wrap(entry, id.length, KEY_BYTES), text));
    boolean matches =
        MessageDigest.isEqual(expected.getBytes(ISO_8859_1), signature.hex().getBytes(ISO_8859_1));
    // Only now, so that a stranger cannot push the tenants' keys out.
    if (matches && !known) slots[slot] = entry;
    return matches;
  }

  private byte[] derive(String secret, String scope) {
    byte[] key = ("AWS4" + secret).getBytes(UTF_8);
    for (String step : Splitter.on('/').split(scope)) key = sign(Bytes.wrap(key), Bytes.utf8(step));
    return key;
  }

  private byte[] sign(Bytes key, Bytes text) {
    return Crypto.sign(Crypto.rekey(mac, key), text);
  }
}
