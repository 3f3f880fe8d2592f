package com.tidewell.tideq.cluster.usage;

import com.google.common.collect.ImmutableSortedMap;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.usage.Counts;
import com.tidewell.tideq.api.usage.HourOfUse;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.cluster.directory.UsageSheet;
import com.tidewell.tideq.raft.StateMachine;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How far one shard is in the usage. A subject numbers its messages, so the replicated stream has
 * counted them already, and no send pays for it.
 *
 * @param seenRevision every subject that the catalog had on the shard by then has a mark, or has
 *     been counted to its end
 * @param seconds the time of day up to which their bytes are counted
 */
record ShardMarks(long seenRevision, long seconds, SortedMap<Long, Mark> bySubject)
    implements Encodable {
  /** A shard's first reading counts all that so young a queue has had. */
  private static final long YOUNG_SECONDS = 24 * 3_600;

  /** A longer time between two readings is more likely a wrong clock's. */
  private static final long LONGEST_GAP_SECONDS = 24 * 3_600;

  /** A subject's last sequence number, and the bytes that it holds. */
  record Mark(long account, long last, long bytes) {}

  /**
   * One subject as a replica has it.
   *
   * @param isFinal whether its queue has been deleted, and it can take no more
   */
  record Reading(long subject, Mark mark, long createdSeconds, boolean isFinal) {}

  /** Adds what is new in the readings to the sheet, and gives the marks that say so. */
  static ShardMarks advance(
      @Nullable ShardMarks former,
      List<Reading> readings,
      long revision,
      long nowSeconds,
      UsageSheet into) {
    long sinceSeconds =
        former == null || Math.abs(nowSeconds - former.seconds) > LONGEST_GAP_SECONDS
            ? nowSeconds
            : former.seconds;
    var next = new TreeMap<Long, Mark>();
    for (var reading : readings) {
      var now = reading.mark;
      var before = former == null ? null : former.bySubject.get(reading.subject);
      if (before == null) {
        boolean isNew =
            former == null
                ? nowSeconds - reading.createdSeconds <= YOUNG_SECONDS
                : Part.revisionOf(reading.subject) > former.seenRevision;
        before = new Mark(now.account, isNew ? 0 : now.last, 0);
      }
      into.add(
          now.account,
          Math.max(sinceSeconds, nowSeconds) / HourOfUse.SECONDS,
          new Counts(0, 0, 0, 0, between(before.last, now.last), 0));
      addHeld(now.account, Math.min(before.bytes, now.bytes), sinceSeconds, nowSeconds, into);
      if (!reading.isFinal)
        next.put(
            reading.subject, new Mark(now.account, Math.max(before.last, now.last), now.bytes));
    }
    return new ShardMarks(
        Math.max(revision, former == null ? 0 : former.seenRevision),
        Math.max(sinceSeconds, nowSeconds),
        next);
  }

  boolean holdsBytes() {
    return bySubject.values().stream().anyMatch(mark -> mark.bytes > 0);
  }

  /** Sequence numbers leap at an accepted loss, and a deposed leader's may be behind. */
  private static long between(long before, long last) {
    long leap = last >>> StateMachine.LEAP_BITS << StateMachine.LEAP_BITS;
    return Math.max(0, last - Math.max(before, leap));
  }

  private static void addHeld(
      long account, long bytes, long fromSeconds, long toSeconds, UsageSheet into) {
    while (bytes > 0 && fromSeconds < toSeconds) {
      long hour = fromSeconds / HourOfUse.SECONDS;
      long endSeconds = Math.min(toSeconds, (hour + 1) * HourOfUse.SECONDS);
      into.add(account, hour, new Counts(0, 0, 0, 0, 0, bytes * (endSeconds - fromSeconds)));
      fromSeconds = endSeconds;
    }
  }

  @Override
  public void encode(Encoder out) {
    out.number(seenRevision)
        .number(seconds)
        .list(
            bySubject.entrySet(),
            (to, each) ->
                to.number(each.getKey())
                    .number(each.getValue().account)
                    .number(each.getValue().last)
                    .number(each.getValue().bytes));
  }

  static ShardMarks decode(Bytes stored) {
    var in = new Decoder(stored);
    return new ShardMarks(
        in.number(),
        in.number(),
        ImmutableSortedMap.copyOf(
            in.list(from ->
                Map.entry(from.number(), new Mark(from.number(), from.number(), from.number())))));
  }
}
