package com.tidewell.tideq.queue.retry;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.Arrays;

/**
 * The timeouts, in seconds, that one lease has been changed to.
 *
 * <pre>
 * | the last | count | the lowest, each once, in rising order |
 * </pre>
 */
final class LeaseTimeouts implements Encodable {
  private static final int KEPT = 16;

  private final int[] lowest = new int[KEPT];
  private int count;
  private int last;

  boolean isEmpty() {
    return count == 0;
  }

  void clear() {
    count = 0;
  }

  int last() {
    return last;
  }

  /** It errs only for a timeout above all that a full list has kept. */
  boolean mayInclude(int seconds) {
    int at = Arrays.binarySearch(lowest, 0, count, seconds);
    return at >= 0 || ~at == KEPT;
  }

  void add(int seconds) {
    last = seconds;
    if (mayInclude(seconds)) return;
    int at = ~Arrays.binarySearch(lowest, 0, count, seconds);
    count = Math.min(count + 1, KEPT);
    System.arraycopy(lowest, at, lowest, at + 1, count - at - 1);
    lowest[at] = seconds;
  }

  void decode(Decoder in) {
    last = in.smallNumber();
    count = in.u8();
    for (int i = 0; i < count; i++) lowest[i] = in.smallNumber();
  }

  @Override
  public void encode(Encoder out) {
    out.number(last).u8(count);
    for (int i = 0; i < count; i++) out.number(lowest[i]);
  }
}
