package com.tidewell.tideq.api;

/**
 * How much of messages a caller has room for. If a shard has more for it, the shard claims nothing
 * and says how much, so that the caller can find the memory first.
 *
 * @param bytes the most for the sum of {@link #bytesFor} over a reply's messages, decompressed
 * @param takesFewer whether the caller prefers those that fit to asking again
 */
public record Allowance(int bytes, boolean takesFewer) {
  /** For a caller that keeps no budget. */
  public static final Allowance ANY = new Allowance(Integer.MAX_VALUE, false);

  /** An answer up to this size is too common to be worth a second call. */
  public static final int SMALL_BYTES = 64 << 10;

  /** For a message's IDs, digests and markup. */
  private static final int OVERHEAD_BYTES = 1 << 10;

  /** Enough for any one message, with all that is stored beside its body and attributes. */
  public static final int MOST_FOR_ONE = (1 << 20) + SMALL_BYTES;

  /** What a message with a payload of that size counts as. */
  public static int bytesFor(int payloadBytes) {
    return payloadBytes + OVERHEAD_BYTES;
  }

  /** Whether the caller expects a large answer. */
  public boolean isLarge() {
    return isLarge(bytes);
  }

  static boolean isLarge(int bytes) {
    return bytes > SMALL_BYTES && bytes != ANY.bytes;
  }
}
