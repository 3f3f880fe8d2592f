package com.tidewell.tideq.stream;

import com.google.common.collect.Lists;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.storage.Pages;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The time by which messages sleep: log time, plus the outages that a replica has measured. Log
 * time alone would make a long sleep late by every failover in it.
 *
 * <p>Invariant: between two entries it never runs further than real time. A replica measures from
 * after one entry was stamped until before another is.
 */
final class SleepClock {
  /** Less may be the difference of two clocks' rates. */
  private static final long LEAST_OUTAGE_MILLIS = 50;

  private static final int MOST_OUTAGES = 1024;

  /**
   * Log time has missed something between these two of its readings. From the first on this clock
   * is so far ahead of it, so no message that came in between gains by the outage.
   */
  private record Outage(long sinceMillis, long untilMillis, long aheadMillis) implements Encodable {
    static Outage decode(Decoder in) {
      return new Outage(in.number(), in.number(), in.number());
    }

    @Override
    public void encode(Encoder out) {
      out.number(sinceMillis).number(untilMillis).number(aheadMillis);
    }
  }

  private final Pages table;

  /** Replicated. They are in order, and none overlaps another. */
  private final List<Outage> outages = new ArrayList<>();

  private final List<Long> beginnings = Lists.transform(outages, Outage::sinceMillis);

  /** This replica's own: an entry's log time, or 0, and the loop's time when it was applied. */
  private long markMillis;

  private long markedAtMillis;

  SleepClock(Pages table) {
    this.table = table;
    var row = table.get(RowKind.OUTAGES.key());
    if (row != null) outages.addAll(new Decoder(row).list(Outage::decode));
  }

  long at(long logMillis) {
    return logMillis + aheadAfter(countBefore(logMillis + 1));
  }

  /** From the last mark until now. */
  Command.KeepTime measure(long loopMillis) {
    return new Command.KeepTime(markMillis, markMillis == 0 ? 0 : loopMillis - markedAtMillis);
  }

  /** Call it once the entry with that time has been applied. */
  void mark(long logMillis, long loopMillis) {
    markMillis = logMillis;
    markedAtMillis = loopMillis;
  }

  /** How much of a measurement that ends at that log time this clock lacks. */
  long uncountedMillis(Command.KeepTime measured, long logMillis) {
    long beganMillis = measured.sinceMillis() + aheadAfter(countOverBy(measured.sinceMillis()));
    return beganMillis + measured.elapsedMillis() - at(logMillis);
  }

  /** The outages that it overlaps may be the same one, so they become one with it. */
  void apply(Command.KeepTime measured, long logMillis) {
    long sinceMillis = measured.sinceMillis();
    long moreMillis = uncountedMillis(measured, logMillis);
    if (sinceMillis == 0 || sinceMillis > logMillis || moreMillis < LEAST_OUTAGE_MILLIS) return;
    var overlapped = outages.subList(countOverBy(sinceMillis), outages.size());
    if (!overlapped.isEmpty())
      sinceMillis = Math.min(sinceMillis, overlapped.getFirst().sinceMillis);
    var outage = new Outage(sinceMillis, logMillis, aheadAfter(outages.size()) + moreMillis);
    overlapped.clear();
    outages.add(outage);
    if (outages.size() > MOST_OUTAGES) mergeOldest();
    table.put(RowKind.OUTAGES.key(), new Encoder(64).list(outages).toBytes());
  }

  private void mergeOldest() {
    long sinceMillis = outages.removeFirst().sinceMillis;
    var second = outages.getFirst();
    outages.set(0, new Outage(sinceMillis, second.untilMillis, second.aheadMillis));
  }

  /**
   * Log time stands still in an outage, so an entry with the time of its end may be from before it.
   */
  private int countOverBy(long logMillis) {
    int begun = countBefore(logMillis);
    return begun > 0 && outages.get(begun - 1).untilMillis >= logMillis ? begun - 1 : begun;
  }

  private int countBefore(long logMillis) {
    int found = Collections.binarySearch(beginnings, logMillis);
    return found >= 0 ? found : -found - 1;
  }

  private long aheadAfter(int count) {
    return count == 0 ? 0 : outages.get(count - 1).aheadMillis;
  }
}
