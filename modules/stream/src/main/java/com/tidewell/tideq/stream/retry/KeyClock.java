package com.tidewell.tideq.stream.retry;

import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.storage.Pages;
import com.tidewell.tideq.stream.RowKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a dedup key its greatest age. Log time gives only the least, since it stands still in an
 * outage.
 *
 * <p>A proposer logs a reading of the clocks that do run on, whenever they have parted from log
 * time. Invariant: <b>a key was stored no earlier than the reading before it, plus the log time
 * between the two.</b> So a missing or late reading makes a key look older, and never younger.
 */
public final class KeyClock {
  /** By so much a key may look older than it is. */
  static final long DRIFT_MILLIS = 250;

  /** How far a node's count may lag that of its peers, and theirs may lag real time. */
  private static final long LAG_MILLIS = 100 + ClusterClock.UNSEEN_SLEEP_MILLIS;

  /** Shared times that are further apart are of different counts. */
  static final long ONE_COUNT_MILLIS = 1L << 39;

  private static final int MOST_READINGS = 256;

  /**
   * A moment, by {@link ClusterClock#shared} time and by the two {@linkplain
   * ClusterClock#middleWallMillis middle wall clocks}.
   */
  public record Reading(long sharedMillis, long earlierWallMillis, long laterWallMillis)
      implements Encodable {
    public static Reading of(ClusterClock clock) {
      return new Reading(
          clock.shared(clock.nowMillis()),
          clock.middleWallMillis(/* isLater= */ false),
          clock.middleWallMillis(/* isLater= */ true));
    }

    public static Reading decode(Decoder in) {
      return new Reading(in.fixed64(), in.fixed64(), in.fixed64());
    }

    @Override
    public void encode(Encoder out) {
      out.fixed64(sharedMillis).fixed64(earlierWallMillis).fixed64(laterWallMillis);
    }

    /** Whether every clock has run about that far since. */
    public boolean isBehind(ClusterClock clock, long millis) {
      return isNear(clock.shared(clock.nowMillis()) - sharedMillis, millis)
          && isNear(clock.middleWallMillis(/* isLater= */ false) - earlierWallMillis, millis)
          && isNear(clock.middleWallMillis(/* isLater= */ true) - laterWallMillis, millis);
    }

    /**
     * One count misses only a sleep of all machines, so wall clocks must agree to add to it. Across
     * a restart of all nodes there is nothing but them.
     */
    long mostMillisSince(ClusterClock clock) {
      return mostMillisSince(clock, List.of());
    }

    private long mostMillisSince(ClusterClock clock, List<Logged> readings) {
      var now = of(clock);
      if (!sharesCountWith(now))
        return now.latestWallMillis(readings) - earlierWallMillis + setBackMillis(readings, now);
      long counted = now.sharedMillis - sharedMillis;
      if (sharedMillis - clock.steadySinceMillis() > 0) return counted;
      // Each against itself, or the skew between the two would hide as much of a sleep.
      long byWalls =
          Math.min(
              now.earlierWallMillis - earlierWallMillis, now.laterWallMillis - laterWallMillis);
      return Math.max(counted, byWalls);
    }

    /**
     * Former readings of this count say which of two middle clocks has jumped forward, and whether
     * both were set back.
     */
    private long latestWallMillis(List<Logged> readings) {
      long latest = laterWallMillis;
      long least = earlierWallMillis;
      for (var logged : readings) {
        var then = logged.reading;
        if (!sharesCountWith(then)) continue;
        long counted = sharedMillis - then.sharedMillis;
        latest = Math.min(latest, then.laterWallMillis + counted);
        least = Math.max(least, then.earlierWallMillis + counted);
      }
      return Math.max(latest, least);
    }

    /** By how much both middle clocks were set back since, within the counts that have ended. */
    private long setBackMillis(List<Logged> readings, Reading now) {
      var since = readings.stream().map(Logged::reading).dropWhile(each -> !equals(each));
      long millis = 0;
      var first = this;
      var last = this;
      for (var next : Stream.concat(since, Stream.of(now)).toList()) {
        if (!last.sharesCountWith(next)) {
          long counted = last.sharedMillis - first.sharedMillis;
          millis += Math.max(0, first.earlierWallMillis + counted - last.laterWallMillis);
          first = next;
        }
        last = next;
      }
      return millis;
    }

    private boolean sharesCountWith(Reading other) {
      long counted = other.sharedMillis - sharedMillis;
      return counted > -ONE_COUNT_MILLIS && counted < ONE_COUNT_MILLIS;
    }

    private static boolean isNear(long millis, long expected) {
      return millis >= expected - DRIFT_MILLIS && millis <= expected + DRIFT_MILLIS;
    }
  }

  /** A reading that was logged at that time, before the key with that number. */
  private record Logged(long nextKey, long logMillis, Reading reading) implements Encodable {
    static Logged decode(Decoder in) {
      return new Logged(in.number(), in.number(), Reading.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      out.number(nextKey).number(logMillis).value(reading);
    }

    /** Clocks that have run less than log time were set back, and then nothing is known. */
    long missedMillis(ClusterClock clock, long nowMillis, List<Logged> readings) {
      long missed = reading.mostMillisSince(clock, readings) - (nowMillis - logMillis);
      return missed < -CallLimits.SLACK_MILLIS ? DedupWindow.RECENT.millis : Math.max(0, missed);
    }
  }

  private final Pages table;
  private final DedupTable keys;

  /** Oldest first. */
  private final List<Logged> readings = new ArrayList<>();

  public KeyClock(Pages table, DedupTable keys) {
    this.table = table;
    this.keys = keys;
    var row = table.get(RowKind.CLOCK_READINGS.key(0, 0));
    if (row != null) readings.addAll(new Decoder(row).list(Logged::decode));
  }

  /** Whether the last reading would date a key that is stored now. */
  public boolean isCurrent(ClusterClock clock, long logMillis) {
    if (readings.isEmpty()) return false;
    var last = readings.getLast();
    return last.reading.isBehind(clock, logMillis - last.logMillis);
  }

  public boolean hasReadings() {
    return !readings.isEmpty();
  }

  /** Before format 10 a reading replaced one that no key had followed. */
  public void apply(Reading reading, boolean keepsLast, long logMillis) {
    if (!keepsLast && !readings.isEmpty() && readings.getLast().nextKey == keys.end())
      readings.removeLast();
    readings.add(new Logged(keys.end(), logMillis, reading));
    while (readings.size() > 1 && logMillis - readings.get(1).logMillis > DedupWindow.RECENT.millis)
      readings.removeFirst();
    if (readings.size() > MOST_READINGS) readings.remove(1);
    table.put(RowKind.CLOCK_READINGS.key(0, 0), new Encoder(64).list(readings).toBytes());
  }

  public long greatestAgeMillis(
      DedupRows.Entry key, UnreadKeys unread, ClusterClock clock, long logMillis) {
    long leastMillis = logMillis - key.timeMillis();
    var before = lastBefore(key);
    return before == null
        ? Math.max(leastMillis, unread.ageMillis(key))
        : leastMillis + before.missedMillis(clock, logMillis, readings) + LAG_MILLIS;
  }

  /** The most that log time has missed since the last reading. */
  public long missedMillis(ClusterClock clock, long logMillis) {
    return readings.isEmpty() ? 0 : readings.getLast().missedMillis(clock, logMillis, readings);
  }

  private @Nullable Logged lastBefore(DedupRows.Entry key) {
    for (var logged : readings.reversed()) {
      if (logged.nextKey <= key.number()) return logged;
    }
    return null;
  }
}
