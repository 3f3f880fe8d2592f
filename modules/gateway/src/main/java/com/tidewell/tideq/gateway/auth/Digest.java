package com.tidewell.tideq.gateway.auth;

import java.security.DigestException;
import java.security.MessageDigest;

/** One of the JDK's hashes, used so that nothing is allocated. It belongs to one loop. */
public final class Digest {
  public static final int SHA256_BYTES = 32;
  public static final int MD5_BYTES = 16;

  private final MessageDigest digest;
  private final byte[] result;

  private Digest(MessageDigest digest) {
    this.digest = digest;
    result = new byte[digest.getDigestLength()];
  }

  public static Digest sha256() {
    return new Digest(Crypto.sha256());
  }

  public static Digest md5() {
    return new Digest(Crypto.md5());
  }

  public void update(byte[] in, int offset, int length) {
    digest.update(in, offset, length);
  }

  /** Hashes these bytes after any earlier updates. The next hash overwrites the result. */
  public byte[] finish(byte[] in, int offset, int length) {
    digest.update(in, offset, length);
    try {
      digest.digest(result, 0, result.length);
    } catch (DigestException e) {
      throw new IllegalStateException(e);
    }
    return result;
  }
}
