package com.tidewell.tideq.server.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.security.MessageDigest;

/**
 * The bearer tokens for per-queue metrics. Prometheus cannot sign, and must hold no key. A token
 * follows from a key's secret, so it needs no storage, and ends with its key.
 */
public final class MetricsToken {
  private static final String SCHEME = "Bearer ";

  private MetricsToken() {}

  public static String of(String secret) {
    return Hashing.hmacSha256(secret.getBytes(UTF_8)).hashString("metrics token", UTF_8).toString();
  }

  public static String ofTenant(String accessKey, String secret) {
    return accessKey + "." + of(secret);
  }

  /** The key that a tenant's token names, or else an empty string. */
  static String accessKeyIn(String authorization) {
    String token = tokenIn(authorization);
    return token.substring(0, Math.max(0, token.indexOf('.')));
  }

  static boolean isIn(String authorization, String token) {
    return MessageDigest.isEqual(tokenIn(authorization).getBytes(UTF_8), token.getBytes(UTF_8));
  }

  /** HTTP lets a scheme have any case, and any number of spaces after it. */
  private static String tokenIn(String authorization) {
    return authorization.regionMatches(/* ignoreCase= */ true, 0, SCHEME, 0, SCHEME.length())
        ? authorization.substring(SCHEME.length()).strip()
        : "";
  }
}
