package com.tidewell.tideq.client;

import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/**
 * An access key and its secret. Keep and reuse an instance: it remembers the day's signing key,
 * which costs four HMACs to derive. Safe to share between threads.
 */
public final class Credentials {
  private final String accessKey;
  private final String secretKey;
  private volatile @Nullable SigningKey sqsKey;
  private volatile @Nullable SigningKey snsKey;

  public Credentials(String accessKey, String secretKey) {
    this.accessKey = accessKey;
    this.secretKey = secretKey;
  }

  public String accessKey() {
    return accessKey;
  }

  public String secretKey() {
    return secretKey;
  }

  SigningKey signingKey(String day, String service, MessageDigest sha256) {
    boolean forSns = service.equals(SigningKey.SNS);
    var key = forSns ? snsKey : sqsKey;
    if (key == null || !key.day().equals(day)) {
      key = SigningKey.derive(secretKey, day, service, sha256);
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
