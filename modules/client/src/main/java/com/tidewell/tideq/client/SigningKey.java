package com.tidewell.tideq.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;

/**
 * A SigV4 key for one day. It holds the two padded blocks of HMAC-SHA256 in place of a {@code Mac},
 * because a {@code Mac} serves one key on one thread and a load generator has thousands of keys.
 */
final class SigningKey {

  static final String SQS = "sqs";
  static final String SNS = "sns";
  static final String TERMINATOR = "aws4_request";
  private static final int BLOCK_BYTES = 64;

  private final String day;
  private final byte[] innerPad;
  private final byte[] outerPad;

  private SigningKey(String day, byte[] key, MessageDigest sha256) {
    this.day = day;
    innerPad = Arrays.copyOf(key.length > BLOCK_BYTES ? sha256.digest(key) : key, BLOCK_BYTES);
    outerPad = innerPad.clone();
    for (int i = 0; i < BLOCK_BYTES; i++) {
      innerPad[i] ^= 0x36;
      outerPad[i] ^= 0x5c;
    }
  }

  static SigningKey derive(
      String secretKey, String day, String region, String service, MessageDigest sha256) {
    var key = new SigningKey(day, ("AWS4" + secretKey).getBytes(UTF_8), sha256);
    for (String part : List.of(day, region, service, TERMINATOR)) {
      key = new SigningKey(day, key.hmac(part.getBytes(UTF_8), sha256), sha256);
    }
    return key;
  }

  String day() {
    return day;
  }

  byte[] hmac(byte[] message, MessageDigest sha256) {
    sha256.update(innerPad);
    byte[] inner = sha256.digest(message);
    sha256.update(outerPad);
    return sha256.digest(inner);
  }
}
