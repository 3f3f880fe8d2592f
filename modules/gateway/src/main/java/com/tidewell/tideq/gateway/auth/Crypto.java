package com.tidewell.tideq.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.tidewell.tideq.base.Bytes;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.function.UnaryOperator;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Algorithms that every JDK has. The objects are costly to make, so each loop keeps its own. */
public final class Crypto {
  private static final String HMAC = "HmacSHA256";

  private interface Maker<T> {
    T make() throws GeneralSecurityException;
  }

  private Crypto() {}

  public static MessageDigest sha256() {
    return surely(() -> MessageDigest.getInstance("SHA-256"));
  }

  public static MessageDigest md5() {
    return surely(() -> MessageDigest.getInstance("MD5"));
  }

  public static Mac hmac(byte[] key) {
    return rekey(surely(() -> Mac.getInstance(HMAC)), Bytes.wrap(key));
  }

  static Mac rekey(Mac mac, Bytes key) {
    return surely(() -> {
      mac.init(new SecretKeySpec(key.array(), key.offset(), key.length(), HMAC));
      return mac;
    });
  }

  /** A key for one purpose, which says nothing about the secret or about its other keys. */
  public static byte[] derive(Bytes secret, String purpose) {
    return hmac(secret.toArray()).doFinal(purpose.getBytes(UTF_8));
  }

  /** AES on single blocks, which is a keyed permutation of 16 bytes. */
  @SuppressWarnings("InsecureCryptoUsage") // ECB leaks patterns between blocks; there is only one.
  public static UnaryOperator<byte[]> permutation(byte[] key, int cipherMode) {
    var cipher =
        surely(() -> {
          var aes = Cipher.getInstance("AES/ECB/NoPadding");
          aes.init(cipherMode, new SecretKeySpec(key, "AES"));
          return aes;
        });
    return block -> surely(() -> cipher.doFinal(block));
  }

  public static byte[] digest(MessageDigest digest, Bytes bytes) {
    digest.update(bytes.array(), bytes.offset(), bytes.length());
    return digest.digest();
  }

  public static byte[] sign(Mac mac, Bytes bytes) {
    mac.update(bytes.array(), bytes.offset(), bytes.length());
    return mac.doFinal();
  }

  private static <T> T surely(Maker<T> maker) {
    try {
      return maker.make();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
