package com.tidewell.tideq.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.tidewell.tideq.base.Bytes;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Algorithms that every JDK has. The objects are costly to make, so each loop keeps its own. */
public final class Crypto {
  private static final String HMAC = "HmacSHA256";

  private interface Maker<T> {
    T make() throws GeneralSecurityException;
  }

  private Crypto() {}

  static MessageDigest sha256() {
    return surely(() -> MessageDigest.getInstance("SHA-256"));
  }

  static MessageDigest md5() {
    return surely(() -> MessageDigest.getInstance("MD5"));
  }

  static Mac hmac(byte[] key) {
    return surely(() -> {
      var mac = Mac.getInstance(HMAC);
      mac.init(new SecretKeySpec(key, HMAC));
      return mac;
    });
  }

  /** A key for one purpose, which says nothing about the secret or about its other keys. */
  public static byte[] derive(Bytes secret, String purpose) {
    return hmac(secret.toArray()).doFinal(purpose.getBytes(UTF_8));
  }

  private static <T> T surely(Maker<T> maker) {
    try {
      return maker.make();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
