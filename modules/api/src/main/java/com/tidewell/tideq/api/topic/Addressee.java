package com.tidewell.tideq.api.topic;

import com.google.common.hash.Hashing;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A queue that is to get a copy of a {@link Publication}.
 *
 * @param account the queue's. Its shard takes the copy for no other account's.
 * @param raw whether the copy is the message alone, and not a notification about it
 * @param nameHash see {@link #hashOf}. A publication keeps only a fallback's.
 * @param fallback gets the copy instead, if the queue is deleted before it has taken it
 */
public record Addressee(
    Part part,
    long account,
    int delaySeconds,
    boolean raw,
    long nameHash,
    @Nullable Addressee fallback)
    implements Encodable {
  public static final int BYTES = 25;
  public static final int FALLBACK_BYTES = BYTES + Long.BYTES;

  /** The order in which a publication lists them. */
  public static final Comparator<Addressee> ORDER =
      Comparator.comparingLong(each -> each.part.subject());

  public Addressee(Part part, long account, int delaySeconds, boolean raw) {
    this(part, account, delaySeconds, raw, 0, null);
  }

  public static Addressee of(QueueLink queue, boolean raw) {
    return new Addressee(
        queue.part(),
        queue.account(),
        queue.delaySeconds(),
        raw,
        hashOf(queue.account(), queue.name()),
        null);
  }

  /** Stands for a queue's name, which outlives the queue. It is never 0. */
  public static long hashOf(long account, String name) {
    return Hashing.sipHash24().newHasher().putLong(account).putUnencodedChars(name).hash().asLong()
        | 1;
  }

  public Addressee withFallback(@Nullable Addressee other) {
    return new Addressee(part, account, delaySeconds, raw, nameHash, other);
  }

  /** Without its fallback, which a publication lists apart. */
  @Override
  public void encode(Encoder out) {
    out.fixed64(part.subject()).fixed32(part.shard());
    out.fixed64(account).fixed32(delaySeconds).bool(raw);
  }

  void encodeAsFallback(Encoder out) {
    out.value(this).fixed64(nameHash);
  }

  static Addressee decode(Decoder in, boolean isFallback) {
    long subject = in.fixed64();
    return new Addressee(
        new Part(in.fixed32(), subject),
        in.fixed64(),
        in.fixed32(),
        in.bool(),
        isFallback ? in.fixed64() : 0,
        null);
  }
}
