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
    int end = authorization.indexOf('.');
    return end > 0 && authorization.startsWith(SCHEME)
        ? authorization.substring(SCHEME.length(), end)
        : "";
  }

  static boolean isIn(String authorization, String token) {
    return MessageDigest.isEqual(authorization.getBytes(UTF_8), (SCHEME + token).getBytes(UTF_8));
  }
}
