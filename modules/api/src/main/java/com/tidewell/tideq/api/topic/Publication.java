package com.tidewell.tideq.api.topic;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Payloads;
import com.tidewell.tideq.api.SentTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A message as its topic stores it. Who gets it was decided as it was published, so a shard needs
 * to know no subscription, filter or key.
 *
 * <pre>
 * | group 8 | count 4 | {@link Addressee}s, by subject | their fallbacks | key 8 | payload |
 * </pre>
 *
 * <p>The fallbacks are there only if the count's top bit is set, and the key if the next is. Both
 * need version 8.
 */
public record Publication(Bytes body) {
  private static final int HEAD_BYTES = Long.BYTES + Integer.BYTES;
  private static final int HAS_FALLBACKS = Integer.MIN_VALUE;
  private static final int HAS_KEY = 1 << 30;
  private static final Addressee NOBODY = new Addressee(Part.NOWHERE, 0, 0, false);
  private static final int MARKS_PER_QUEUE = 3;
  private static final int TAG_BITS = Long.bitCount(SentTag.GROUP_MASK);

  /** Writes all but the payload. The group is as for {@link SentTag#of}. */
  public static void begin(Encoder out, long group, List<Addressee> sorted) {
    begin(out, group, 0, sorted);
  }

  /** The same, with a {@link #key}. */
  public static void begin(Encoder out, long group, long key, List<Addressee> sorted) {
    boolean hasFallbacks = false;
    for (int i = 0; i < sorted.size(); i++) hasFallbacks |= sorted.get(i).fallback() != null;
    out.fixed64(group)
        .fixed32(sorted.size() | (hasFallbacks ? HAS_FALLBACKS : 0) | (key == 0 ? 0 : HAS_KEY));
    for (int i = 0; i < sorted.size(); i++) sorted.get(i).encode(out);
    for (int i = 0; hasFallbacks && i < sorted.size(); i++)
      Objects.requireNonNullElse(sorted.get(i).fallback(), NOBODY).encodeAsFallback(out);
    if (key != 0) out.fixed64(key);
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
    return from(Long.BYTES).fixed32() & ~(HAS_FALLBACKS | HAS_KEY);
  }

  /** Part of its dedup key, which the stream keeps only for minutes, or 0. */
  public long key() {
    return hasKey() ? from(offsetOfKey()).fixed64() : 0;
  }

  private boolean hasKey() {
    return (from(Long.BYTES).fixed32() & HAS_KEY) != 0;
  }

  private int offsetOfKey() {
    return offsetOfFallback(hasFallbacks() ? count() : 0);
  }

  private boolean hasFallbacks() {
    return (from(Long.BYTES).fixed32() & HAS_FALLBACKS) != 0;
  }

  public Addressee addressee(int index) {
    var addressee = Addressee.decode(from(offsetOf(index)), /* isFallback= */ false);
    var fallback =
        hasFallbacks()
            ? Addressee.decode(from(offsetOfFallback(index)), /* isFallback= */ true)
            : NOBODY;
    return fallback.equals(NOBODY) ? addressee : addressee.withFallback(fallback);
  }

  public long tagOfCopy(Addressee addressee) {
    return SentTag.of(from(0).fixed64(), addressee.delaySeconds());
  }

  public Bytes payloadOfCopy(Addressee addressee, long topicSubject, long serial) {
    int start = offsetOfKey() + (hasKey() ? Long.BYTES : 0);
    var payload = body.slice(start, body.length() - start);
    return addressee.raw() ? payload : Payloads.notification(topicSubject, serial, payload);
  }

  public @Nullable Addressee find(long subject) {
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

  private int offsetOfFallback(int index) {
    return offsetOf(count()) + index * Addressee.FALLBACK_BYTES;
  }

  private Decoder from(int offset) {
    var in = new Decoder(body);
    in.skip(offset);
    return in;
  }
}
