package com.tidewell.tideq.server.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;

/**
 * The bearer token for per-queue metrics. Prometheus cannot sign, and must not hold the admin key.
 */
public final class MetricsToken {
  private MetricsToken() {}

  public static String of(String adminSecret) {
    return Hashing.hmacSha256(adminSecret.getBytes(UTF_8))
        .hashString("metrics token", UTF_8)
        .toString();
  }
}
