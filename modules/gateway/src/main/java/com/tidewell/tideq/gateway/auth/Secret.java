package com.tidewell.tideq.gateway.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.tidewell.tideq.base.Bytes;
import java.security.MessageDigest;
import java.util.HexFormat;
import javax.crypto.Mac;

/**
 * An access key's secret, with the signing key that it last gave. That one is good for a day and a
 * region, and takes four HMACs to derive. It belongs to one loop.
 */
public final class Secret {
  private final String text;
  private String scope = "";
  private byte[] key = {};

  public Secret(String text) {
    this.text = text;
  }

  /** Whether the signature is that of the content under this secret. */
  boolean confirms(Signature signature, Bytes content, Mac mac) {
    boolean known = scope.equals(signature.scope());
    var signingKey = known ? key : derive(signature.scope(), mac);
    String expected = HexFormat.of().formatHex(sign(mac, signingKey, content));
    if (!MessageDigest.isEqual(expected.getBytes(ISO_8859_1), signature.hex().getBytes(ISO_8859_1)))
      return false;
    // Only now, so that a stranger cannot push the tenant's key out.
    if (!known) {
      scope = signature.scope();
      key = signingKey;
    }
    return true;
  }

  private byte[] derive(String forScope, Mac mac) {
    byte[] derived = ("AWS4" + text).getBytes(UTF_8);
    for (String step : Splitter.on('/').split(forScope))
      derived = sign(mac, derived, Bytes.utf8(step));
    return derived;
  }

  private static byte[] sign(Mac mac, byte[] key, Bytes content) {
    return Crypto.sign(Crypto.rekey(mac, Bytes.wrap(key)), content);
  }
}
