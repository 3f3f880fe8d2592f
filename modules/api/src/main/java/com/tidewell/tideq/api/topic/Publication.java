package com.tidewell.tideq.api.topic;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Payloads;
import com.tidewell.tideq.api.SentTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message as its topic stores it. Who gets it was decided as it was published, so a shard needs
 * to know no subscription, filter or key.
 *
 * <pre>
 * | group 8 | count 4 | {@link Addressee}s, by subject | the gateway's payload |
 * </pre>
 */
public record Publication(Bytes body) {
  private static final int HEAD_BYTES = Long.BYTES + Integer.BYTES;
  private static final int MARKS_PER_QUEUE = 3;
  private static final int TAG_BITS = Long.bitCount(SentTag.GROUP_MASK);

  /** Writes all but the payload. The group is as for {@link SentTag#of}. */
  public static void begin(Encoder out, long group, List<Addressee> sorted) {
    out.fixed64(group).fixed32(sorted.size());
    for (int i = 0; i < sorted.size(); i++) sorted.get(i).encode(out);
  }

  /**
   * Its stream tag, which is a Bloom filter of its addressees. So the search for one queue's
   * messages reads few bodies of the others'.
   */
  public static long tagFor(List<Addressee> addressees) {
    long tag = 0;
    for (int i = 0; i < addressees.size(); i++) tag |= marksOf(addressees.get(i).part());
    return tag;
  }

  /** The bits that are set in the tag of every publication for that queue. */
  public static long marksOf(Part queue) {
    long hash = HashCommon.murmurHash3(queue.subject()) >>> 1;
    long marks = 0;
    for (int i = 0; i < MARKS_PER_QUEUE; i++, hash /= TAG_BITS)
      marks |= Long.MIN_VALUE >>> (hash % TAG_BITS);
    return marks;
  }

  public int count() {
    return from(Long.BYTES).fixed32();
  }

  public Addressee addressee(int index) {
    return Addressee.decode(from(offsetOf(index)));
  }

  /**
   * What that queue is sent, or null if it is no addressee. Its number is its sequence number,
   * which rises even through a loss.
   */
  public Call.@Nullable Moved copyFor(Part queue, long topicSubject, long sequence, long serial) {
    var addressee = find(queue.subject());
    if (addressee == null) return null;
    int start = offsetOf(count());
    var payload = body.slice(start, body.length() - start);
    return new Call.Moved(
        sequence,
        SentTag.of(from(0).fixed64(), addressee.delaySeconds()),
        addressee.raw() ? payload : Payloads.notification(topicSubject, serial, payload));
  }

  private @Nullable Addressee find(long subject) {
    for (int low = 0, high = count() - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      long found = from(offsetOf(middle)).fixed64();
      if (found == subject) return addressee(middle);
      if (found < subject) low = middle + 1;
      else high = middle - 1;
    }
    return null;
  }

  private static int offsetOf(int index) {
    return HEAD_BYTES + index * Addressee.BYTES;
  }

  private Decoder from(int offset) {
    var in = new Decoder(body);
    in.skip(offset);
    return in;
  }
}
