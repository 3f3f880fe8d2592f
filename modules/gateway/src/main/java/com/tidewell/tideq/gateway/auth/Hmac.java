package com.tidewell.tideq.gateway.auth;

import com.tidewell.tideq.gateway.http.Words;
import java.util.Arrays;

/**
 * HMAC-SHA256 (RFC 2104) that allocates nothing, even for a new key, as the JDK's does for every
 * result. It belongs to one loop.
 */
public final class Hmac {
  private static final int BLOCK_BYTES = 64;
  private static final int SHORT_BYTES = 192;
  private static final long INNER_PAD = 0x3636363636363636L;
  private static final long OUTER_PAD = 0x5c5c5c5c5c5c5c5cL;

  private final Digest sha256 = Digest.sha256();

  /** With room for a short text behind it, since each call of the hash has a cost of its own. */
  private final byte[] inner = new byte[BLOCK_BYTES + SHORT_BYTES];

  /** With room for the inner hash behind it. */
  private final byte[] outer = new byte[BLOCK_BYTES + Digest.SHA256_BYTES];

  public Hmac(byte[] key) {
    byte[] block =
        Arrays.copyOf(
            key.length > BLOCK_BYTES ? sha256.finish(key, 0, key.length) : key, BLOCK_BYTES);
    for (int i = 0; i < BLOCK_BYTES / Long.BYTES; i++)
      setKeyWord(i, Words.get(block, i * Long.BYTES));
  }

  /** The next call overwrites the result. */
  public byte[] sign(byte[] in, int offset, int length) {
    int copied = Math.min(length, SHORT_BYTES);
    return sign(in, offset, copied, in, offset + copied, length - copied);
  }

  /** The same for a short text of up to 192 bytes, followed by another. */
  public byte[] sign(byte[] first, int from, int count, byte[] in, int offset, int length) {
    System.arraycopy(first, from, inner, BLOCK_BYTES, count);
    sha256.update(inner, 0, BLOCK_BYTES + count);
    byte[] hash = sha256.finish(in, offset, length);
    System.arraycopy(hash, 0, outer, BLOCK_BYTES, Digest.SHA256_BYTES);
    return sha256.finish(outer, 0, outer.length);
  }

  /** Replaces a key of 32 bytes with another. */
  public void setKey(byte[] key) {
    for (int i = 0; i < Digest.SHA256_BYTES / Long.BYTES; i++)
      setKeyWord(i, Words.get(key, i * Long.BYTES));
  }

  /** Replaces eight bytes of the key. */
  void setKeyWord(int index, long word) {
    Words.set(inner, index * Long.BYTES, word ^ INNER_PAD);
    Words.set(outer, index * Long.BYTES, word ^ OUTER_PAD);
  }
}
