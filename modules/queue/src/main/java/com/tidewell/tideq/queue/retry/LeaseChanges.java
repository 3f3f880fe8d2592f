package com.tidewell.tideq.queue.retry;

import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * What a message keeps of its last changes of visibility, so that a late one cannot undo them, and
 * a repeat is not told that its call did nothing.
 *
 * <pre>
 * | last changed | 0 | count | each {@link AttemptStamp}, 8 bytes, the newest first |
 * | if the present lease was changed: when, in shared time, 8 bytes | backlog | {@link LeaseTimeouts} |
 * </pre>
 *
 * <p>Format 3 has no 0, and stamps of 4 bytes. They match no request now, so they are dropped.
 */
public final class LeaseChanges implements Encodable {
  private static final int KEPT = 128;

  /** For so long after a call was made, another attempt at it is expected. */
  private static final long DOUBT_MILLIS = AttemptTag.LOCK_OUT_SECONDS * 1000L;

  private static final long BACKLOG_PER_CHANGE_MILLIS = 2 * DOUBT_MILLIS / KEPT;

  private final long[] stamps = new long[KEPT];
  private final LeaseTimeouts timeouts = new LeaseTimeouts();
  private int count;

  /** In log time. */
  private long changedMillis;

  /** The same in {@linkplain com.tidewell.tideq.base.ClusterClock#shared shared time}. */
  private long changedShared;

  /**
   * Rises with each change of the lease, and drains with time. It is at least {@link #DOUBT_MILLIS}
   * while a call whose stamp was pushed out of the list is younger than that.
   */
  private long backlogMillis;

  public boolean isEmpty() {
    return count == 0;
  }

  public void clear() {
    count = 0;
    endLease();
  }

  public void endLease() {
    backlogMillis = 0;
    timeouts.clear();
  }

  /** Whether a later attempt at its call was made, or an equal one and then another change. */
  public boolean overtake(long stamp) {
    int at = indexOf(stamp);
    if (at == count) return false;
    int lead = AttemptStamp.number(stamp) - AttemptStamp.number(stamps[at]);
    return lead < 0 || (lead == 0 && at > 0);
  }

  /** Whether the lease was changed by another call, and to another timeout. */
  public boolean wouldBeUndoneBy(long stamp, int seconds) {
    return !timeouts.isEmpty()
        && seconds != timeouts.last()
        && !AttemptStamp.areOfOneCall(stamp, stamps[0]);
  }

  public boolean endWithARelease() {
    return !timeouts.isEmpty() && timeouts.last() == 0;
  }

  /** Whether an attempt at its call made that release. */
  public boolean endWithAReleaseBy(long stamp) {
    return endWithARelease() && AttemptStamp.areOfOneCall(stamp, stamps[0]);
  }

  /** Whether another attempt at its call may have been made. Where no stamp tells, timeouts do. */
  public boolean mayHaveMade(long stamp, int seconds, long nowMillis) {
    if (stamp == AttemptStamp.NONE) return false;
    if (include(stamp)) return true;
    boolean isUntraceable =
        AttemptStamp.hasId(stamp)
            ? count == KEPT && backlogAt(nowMillis) >= DOUBT_MILLIS
            : nowMillis - changedMillis < DOUBT_MILLIS;
    return isUntraceable && timeouts.mayInclude(seconds);
  }

  /** Whether the last change came while a request was held up. Both times are shared ones. */
  public boolean cameDuringAWait(long arrivedShared, long nowShared) {
    return arrivedShared <= changedShared
        && changedShared <= nowShared
        && nowShared - arrivedShared > CallLimits.PROMPT_MILLIS;
  }

  public boolean include(long stamp) {
    return indexOf(stamp) < count;
  }

  public void add(long stamp, long nowMillis) {
    int replaced = Math.min(indexOf(stamp), KEPT - 1);
    System.arraycopy(stamps, 0, stamps, 1, replaced);
    stamps[0] = stamp;
    count = Math.max(count, replaced + 1);
    backlogMillis = Math.min(backlogAt(nowMillis) + BACKLOG_PER_CHANGE_MILLIS, 2 * DOUBT_MILLIS);
    changedMillis = nowMillis;
  }

  /** For a change that was {@linkplain #add added}, and has taken effect. */
  public void addTimeout(int seconds, long nowShared) {
    timeouts.add(seconds);
    changedShared = nowShared;
  }

  public void decode(Decoder in) {
    changedMillis = in.number();
    clear();
    if (in.u8() != 0) return;
    count = in.u8();
    for (int i = 0; i < count; i++) stamps[i] = in.fixed64();
    if (in.remaining() == 0) return;
    changedShared = in.fixed64();
    backlogMillis = in.number();
    timeouts.decode(in);
  }

  @Override
  public void encode(Encoder out) {
    out.number(changedMillis).u8(0).u8(count);
    for (int i = 0; i < count; i++) out.fixed64(stamps[i]);
    if (!timeouts.isEmpty()) out.fixed64(changedShared).number(backlogMillis).value(timeouts);
  }

  private long backlogAt(long nowMillis) {
    return Math.max(0, backlogMillis - Math.max(0, nowMillis - changedMillis));
  }

  /** Gives the count if the call is not kept. */
  private int indexOf(long stamp) {
    int at = 0;
    while (at < count && !AttemptStamp.areOfOneCall(stamp, stamps[at])) at++;
    return at;
  }
}
