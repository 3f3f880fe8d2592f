package com.tidewell.tideq.api.topic;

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
 * @param fallback gets the copy instead, if the queue is deleted before it has taken it
 */
public record Addressee(
    Part part, long account, int delaySeconds, boolean raw, @Nullable Addressee fallback)
    implements Encodable {
  public static final int BYTES = 25;

  /** The order in which a publication lists them. */
  public static final Comparator<Addressee> ORDER =
      Comparator.comparingLong(each -> each.part.subject());

  public Addressee(Part part, long account, int delaySeconds, boolean raw) {
    this(part, account, delaySeconds, raw, null);
  }

  public static Addressee of(QueueLink queue, boolean raw) {
    return new Addressee(queue.part(), queue.account(), queue.delaySeconds(), raw);
  }

  public Addressee withFallback(@Nullable Addressee other) {
    return new Addressee(part, account, delaySeconds, raw, other);
  }

  /** Without its fallback, which a publication lists apart. */
  @Override
  public void encode(Encoder out) {
    out.fixed64(part.subject()).fixed32(part.shard());
    out.fixed64(account).fixed32(delaySeconds).bool(raw);
  }

  static Addressee decode(Decoder in) {
    long subject = in.fixed64();
    return new Addressee(new Part(in.fixed32(), subject), in.fixed64(), in.fixed32(), in.bool());
  }
}
