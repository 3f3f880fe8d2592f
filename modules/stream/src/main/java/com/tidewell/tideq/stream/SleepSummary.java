package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * What the {@link SleepIndex} knows of some unreleased messages.
 *
 * @param firstDueMillis of those asleep, by the {@link SleepClock}. It may be too early.
 * @param firstStartMillis of those awake, in log time: when one was appended, or else woke
 * @param lastStartMillis the same, or -1
 */
record SleepSummary(long asleep, long firstDueMillis, long firstStartMillis, long lastStartMillis)
    implements Encodable {
  static final SleepSummary EMPTY = new SleepSummary(0, Sleep.NEVER, Sleep.NEVER, -1);

  static SleepSummary asleepUntil(long dueMillis) {
    return new SleepSummary(1, dueMillis, Sleep.NEVER, -1);
  }

  static SleepSummary awakeSince(long startMillis) {
    return new SleepSummary(0, Sleep.NEVER, startMillis, startMillis);
  }

  SleepSummary plus(SleepSummary other) {
    return new SleepSummary(
        asleep + other.asleep,
        Math.min(firstDueMillis, other.firstDueMillis),
        Math.min(firstStartMillis, other.firstStartMillis),
        Math.max(lastStartMillis, other.lastStartMillis));
  }

  @Override
  public void encode(Encoder out) {
    out.number(asleep).number(firstDueMillis).number(firstStartMillis).signed(lastStartMillis);
  }

  static SleepSummary decode(Decoder in) {
    return new SleepSummary(in.number(), in.number(), in.number(), in.signed());
  }
}
