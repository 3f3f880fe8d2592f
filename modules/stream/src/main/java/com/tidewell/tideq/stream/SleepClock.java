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

  /** Replicated. They are in the order of their beginnings. From version 8 they may overlap. */
  private final List<Outage> outages = new ArrayList<>();

  private final List<Long> beginnings = Lists.transform(outages, Outage::sinceMillis);

  /**
   * This replica's own: an entry's log time, or 0, and a loop's time that is no earlier than its
   * stamp.
   */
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
  Command.KeepTime measure(long loopMillis, boolean merges) {
    return new Command.KeepTime(
        markMillis, markMillis == 0 ? 0 : loopMillis - markedAtMillis, merges);
  }

  /** Call it once the entry with that time has been applied, with a moment since its stamp. */
  void mark(long logMillis, long loopMillis) {
    markMillis = logMillis;
    markedAtMillis = loopMillis;
  }

  /** How much of a measurement that ends at that log time this clock lacks. */
  long uncountedMillis(Command.KeepTime measured, long logMillis) {
    long sinceMillis = measured.sinceMillis();
    int earlier = measured.merges() ? countOverBy(sinceMillis) : countBefore(sinceMillis);
    return sinceMillis + aheadAfter(earlier) + measured.elapsedMillis() - at(logMillis);
  }

  void apply(Command.KeepTime measured, long logMillis) {
    long sinceMillis = measured.sinceMillis();
    long moreMillis = uncountedMillis(measured, logMillis);
    if (sinceMillis == 0 || sinceMillis > logMillis || moreMillis < LEAST_OUTAGE_MILLIS) return;
    if (measured.merges()) merge(sinceMillis, logMillis, moreMillis);
    else place(sinceMillis, logMillis, moreMillis);
    while (outages.size() > MOST_OUTAGES) mergeOldest();
    table.put(RowKind.OUTAGES.key(), new Encoder(64).list(outages).toBytes());
  }

  /**
   * An outage that began earlier and overlaps this one may be the same, so it gives up as much.
   * That goes to the beginning of time, where it shortens no sleep and lets no reading fall.
   */
  private void place(long sinceMillis, long untilMillis, long moreMillis) {
    long leftMillis = moreMillis;
    for (int i = countBefore(sinceMillis) - 1; i >= 0; i--) {
      if (outages.get(i).untilMillis < sinceMillis) continue;
      long givenMillis = Math.min(leftMillis, aheadAfter(i + 1) - aheadAfter(i));
      shift(i, -givenMillis);
      leftMillis -= givenMillis;
    }
    if (leftMillis < moreMillis) add(0, 0, moreMillis - leftMillis);
    add(sinceMillis, untilMillis, moreMillis);
  }

  private void add(long sinceMillis, long untilMillis, long millis) {
    int place = countBefore(sinceMillis);
    int through = countBefore(sinceMillis + 1);
    var outage = new Outage(sinceMillis, untilMillis, aheadAfter(through));
    outages.subList(place, through).clear();
    outages.add(place, outage);
    shift(place, millis);
  }

  private void shift(int from, long millis) {
    outages
        .subList(from, outages.size())
        .replaceAll(old -> new Outage(old.sinceMillis, old.untilMillis, old.aheadMillis + millis));
  }

  /** As version 7 does. The outages that it overlaps become one with it. */
  private void merge(long sinceMillis, long logMillis, long moreMillis) {
    var overlapped = outages.subList(countOverBy(sinceMillis), outages.size());
    if (!overlapped.isEmpty())
      sinceMillis = Math.min(sinceMillis, overlapped.getFirst().sinceMillis);
    var outage = new Outage(sinceMillis, logMillis, aheadAfter(outages.size()) + moreMillis);
    overlapped.clear();
    outages.add(outage);
  }

  private void mergeOldest() {
    var first = outages.removeFirst();
    var second = outages.getFirst();
    long untilMillis = Math.max(first.untilMillis, second.untilMillis);
    outages.set(0, new Outage(first.sinceMillis, untilMillis, second.aheadMillis));
  }

  /**
   * Log time stands still in an outage, so an entry with the time of its end may be from before it.
   */
  private int countOverBy(long logMillis) {
    int count = 0;
    while (count < outages.size() && outages.get(count).untilMillis < logMillis) count++;
    return count;
  }

  private int countBefore(long logMillis) {
    int found = Collections.binarySearch(beginnings, logMillis);
    return found >= 0 ? found : -found - 1;
  }

  private long aheadAfter(int count) {
    return count == 0 ? 0 : outages.get(count - 1).aheadMillis;
  }
}
