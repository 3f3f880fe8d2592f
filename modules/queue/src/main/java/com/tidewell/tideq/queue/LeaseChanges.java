package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.ChangeStamp;
import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * What a message keeps of its last changes of visibility, so that a late one cannot undo them, and
 * a repeat is not told that its call did nothing.
 *
 * <pre>
 * | last changed | count | each {@link ChangeStamp}, 4 bytes, the newest first |
 * </pre>
 */
final class LeaseChanges implements Encodable {
  private static final int KEPT = 128;

  private final int[] stamps = new int[KEPT];
  private int count;
  private long changedMillis;

  boolean isEmpty() {
    return count == 0;
  }

  void clear() {
    count = 0;
  }

  /**
   * Whether the attempt may be older than a change that was made. Its stamp tells, if its call is
   * still kept. If not, it must have been held up, and have arrived before the last change. That is
   * a guess, since a node that has just woken dates new requests too early. So it spares a call
   * with an ID that asks for the same timeout as the last change, and thus undoes nothing.
   *
   * @param sameTimeoutFromMillis when a change to this timeout would have given the lease its end
   */
  boolean overtake(int stamp, long sameTimeoutFromMillis, long arrivedMillis, long nowMillis) {
    if (count == 0) return false;
    int at = indexOf(stamp);
    if (at < count) {
      int lead = ChangeStamp.number(stamp) - ChangeStamp.number(stamps[at]);
      if (lead < 0 || (lead == 0 && at > 0)) return true;
      if (at == 0) return false;
    }
    if (ChangeStamp.hasId(stamp) && sameTimeoutFromMillis == changedMillis) return false;
    return arrivedMillis <= changedMillis && nowMillis - arrivedMillis > CallLimits.PROMPT_MILLIS;
  }

  boolean include(int stamp) {
    return indexOf(stamp) < count;
  }

  void add(int stamp, long nowMillis) {
    int replaced = Math.min(indexOf(stamp), KEPT - 1);
    System.arraycopy(stamps, 0, stamps, 1, replaced);
    stamps[0] = stamp;
    count = Math.max(count, replaced + 1);
    changedMillis = nowMillis;
  }

  void decode(Decoder in) {
    changedMillis = in.number();
    count = in.u8();
    for (int i = 0; i < count; i++) stamps[i] = in.fixed32();
  }

  @Override
  public void encode(Encoder out) {
    out.number(changedMillis).u8(count);
    for (int i = 0; i < count; i++) out.fixed32(stamps[i]);
  }

  /** Gives the count if the call is not kept. */
  private int indexOf(int stamp) {
    int at = 0;
    while (at < count && !ChangeStamp.areOfOneCall(stamp, stamps[at])) at++;
    return at;
  }
}
