package com.tidewell.tideq.client;

import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/**
 * An access key and its secret. Keep and reuse an instance: it remembers the day's signing key,
 * which costs four HMACs to derive. Safe to share between threads.
 */
public final class Credentials {
  public static final String DEFAULT_REGION = "us-east-1";

  private final String accessKey;
  private final String secretKey;
  private final String region;
  private final String sessionToken;
  private volatile @Nullable SigningKey sqsKey;
  private volatile @Nullable SigningKey snsKey;

  public Credentials(String accessKey, String secretKey) {
    this(accessKey, secretKey, DEFAULT_REGION, "");
  }

  /** For another service than Tideq, which takes any region. The token may be empty. */
  public Credentials(String accessKey, String secretKey, String region, String sessionToken) {
    this.region = region;
    this.sessionToken = sessionToken;
    this.accessKey = accessKey;
    this.secretKey = secretKey;
  }

  public String accessKey() {
    return accessKey;
  }

  public String secretKey() {
    return secretKey;
  }

  String region() {
    return region;
  }

  String sessionToken() {
    return sessionToken;
  }

  SigningKey signingKey(String day, String service, MessageDigest sha256) {
    boolean forSns = service.equals(SigningKey.SNS);
    var key = forSns ? snsKey : sqsKey;
    if (key == null || !key.day().equals(day)) {
      key = SigningKey.derive(secretKey, day, region, service, sha256);
      if (forSns) snsKey = key;
      else sqsKey = key;
    }
    return key;
  }

  /** Leaves the secret out, so that credentials can be logged. */
  @Override
  public String toString() {
    return accessKey;
  }
}
