package com.tidewell.tideq.base;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * A node's clock for the age of calls. Unlike the monotonic clock, it counts the time for which the
 * machine was suspended. Safe for any thread.
 *
 * <p>A hypervisor can stop every clock of a machine, so only peers can tell. Each frame carries its
 * sender's reading, and a node that is behind leaps forward before it looks at the frame. So news
 * from after a suspension, such as a shard's time or the catalog's revision, never arrives without
 * the time that has passed.
 *
 * <p>Readings compare only if they are of the same count. A node starts with its own, and of two
 * that meet, the one that has run for longer goes on. Where time may have passed that nobody can
 * measure, there is a gap, and moments before it {@linkplain #isOlderThan count as too old}.
 *
 * <p>A frame of another count that is behind in the time of day may only be late. It is dropped,
 * which is as safe as its loss. Delay cannot put a frame ahead, so if the counts truly disagree,
 * the other side finds out from the first frame that it gets.
 */
public final class ClusterClock {
  /**
   * What a frame carries.
   *
   * @param origin its low bits name the count, and the lowest prevails. It begins as the time of
   *     day at which the count's first node started.
   * @param millis since that node first heard from another
   * @param gapMillis the count at the last gap that concerns all nodes, or 0
   * @param sendersMillis the sender's {@link #nowMillis}
   * @param wallMillis the sender's time of day
   * @param missedMillis how long the sender may have slept unnoticed, by its wall clock's steps
   */
  public record Reading(
      long origin,
      long millis,
      long gapMillis,
      long sendersMillis,
      long wallMillis,
      long missedMillis)
      implements Encodable {
    public static final int BYTES = 6 * Long.BYTES;

    @Override
    public void encode(Encoder out) {
      out.fixed64(origin).fixed64(millis).fixed64(gapMillis).fixed64(sendersMillis);
      out.fixed64(wallMillis).fixed64(missedMillis);
    }

    public static Reading decode(Decoder in) {
      return new Reading(
          in.fixed64(), in.fixed64(), in.fixed64(), in.fixed64(), in.fixed64(), in.fixed64());
    }
  }

  /** One process of a peer. Its frames come by several links, and so overtake each other. */
  public static final class Sender {
    /** Its {@link #nowMillis} in some frame that has been heard: the latest, but for races. */
    private volatile long latestMillis = NEVER;

    /** Since when all its frames have been dropped as late, by the monotonic clock. */
    private volatile long droppedMillis = NEVER;

    private final WallClocks.Peer wallClock;

    public Sender() {
      this(new WallClocks.Peer());
    }

    private Sender(WallClocks.Peer wallClock) {
      this.wallClock = wallClock;
    }

    /** The same node's next process, whose wall clock must not count beside this one's. */
    public Sender next() {
      return new Sender(wallClock);
    }
  }

  /** Sleeps of all machines that add up to no more than this pass for jitter of their clocks. */
  public static final long UNSEEN_SLEEP_MILLIS = CallLimits.SLACK_MILLIS / 4;

  /** Without it, rounding alone would have two nodes push each other ahead. */
  private static final long TOLERANCE_MILLIS = CallLimits.SLACK_MILLIS / 10;

  /** Longer than a machine stands still for a backup or a migration. */
  private static final long LONG_LEAP_MILLIS = 10_000;

  private static final long NEVER = Long.MIN_VALUE / 2;

  /** Enough for 34 years. */
  private static final int COUNT_BITS = 40;

  /**
   * The shared count, by the monotonic clock.
   *
   * @param zeroMillis when it was 0, or {@code NEVER} while this node has heard from nobody
   */
  private record Count(long origin, long zeroMillis, long gapMillis) {
    long at(long ownMillis) {
      return zeroMillis == NEVER ? 0 : ownMillis - zeroMillis;
    }

    long name() {
      return nameOf(origin);
    }

    long sharedAt(long ownMillis) {
      return name() + at(ownMillis);
    }

    /** The same count, with an origin that prevails over that one. */
    Count before(long otherOrigin) {
      long step = 1L << (Long.SIZE - COUNT_BITS);
      long steps = Math.max(0, Math.floorDiv(origin - otherOrigin, step) + 1);
      return new Count(origin - steps * step, zeroMillis, gapMillis);
    }
  }

  private final LongSupplier monotonicMillis;
  private final LongSupplier wallMillis;
  private final WallClocks wallClocks = new WallClocks();
  private final TimeOfDay timeOfDay;
  private final long startMillis;
  private final long startOffsetMillis;
  private volatile Count count;

  /** What the monotonic clock lacks: the time of day at the start, and what it has left out. */
  private volatile long offsetMillis;

  /** The last gap, by {@link #nowMillis}. */
  private volatile long gapMillis = NEVER;

  private volatile long disagreementMillis = NEVER;

  private final AtomicInteger breaks = new AtomicInteger();
  private final AtomicInteger longLeaps = new AtomicInteger();

  /** By how much an earlier process found {@link #shared} time ahead of this monotonic clock. */
  private OptionalLong formerLeadMillis = OptionalLong.empty();

  /** About when the last frame came, by the monotonic clock. */
  private volatile long heardMillis;

  public ClusterClock(LongSupplier monotonicMillis, LongSupplier wallMillis) {
    this.monotonicMillis = monotonicMillis;
    this.wallMillis = wallMillis;
    startMillis = wallMillis.getAsLong();
    count = new Count(startMillis, NEVER, 0);
    startOffsetMillis = startMillis - monotonicMillis.getAsLong();
    offsetMillis = startOffsetMillis;
    timeOfDay = new TimeOfDay(wallMillis, offsetMillis);
    heardMillis = NEVER;
  }

  /** Starts at the time of day, but follows no jump of that, and never falls. */
  public long nowMillis() {
    return monotonicMillis.getAsLong() + offsetMillis;
  }

  /** For how long this machine has been suspended, as far as peers have shown it. */
  public long leaptMillis() {
    return offsetMillis - startOffsetMillis;
  }

  /** The monotonic clock, which never leaps, and so gives the least time that has passed. */
  public long monotonicMillis() {
    return monotonicMillis.getAsLong();
  }

  /** Whether more than that may have passed since the moment, which {@link #nowMillis} gave. */
  public boolean isOlderThan(long momentMillis, long limitMillis) {
    return isBeforeGap(momentMillis) || nowMillis() - momentMillis > limitMillis;
  }

  /**
   * A moment that {@link #nowMillis} gave, as every node with this count names it. Unlike log time
   * it runs on in an outage. Moments of different counts lie years apart.
   */
  public long shared(long momentMillis) {
    var known = count;
    if (known.zeroMillis == NEVER) return momentMillis;
    return known.sharedAt(momentMillis - offsetMillis);
  }

  /** The time of day by the earlier or the later of the two middle {@link WallClocks}. */
  public long middleWallMillis(boolean isLater) {
    var known = count;
    long at = known.at(monotonicMillis.getAsLong());
    return at + wallClocks.middleLead(isLater, known.name(), wallMillis.getAsLong() - at, at);
  }

  /**
   * The time of day that most of the {@link WallClocks} have. That is this machine's own, unless it
   * is seconds away from them.
   *
   * @param ownWallMillis this machine's, as read with the monotonic clock that follows
   */
  public long dateMillis(long ownWallMillis, long ownMillis) {
    var known = count;
    long at = known.at(ownMillis);
    return at + wallClocks.dateLead(known.name(), ownWallMillis - at, at);
  }

  /** How far this machine's clock is ahead of the date. */
  public long errorSeconds() {
    long wall = wallMillis.getAsLong();
    return Math.round((wall - dateMillis(wall, monotonicMillis.getAsLong())) / 1000.0);
  }

  /** Whether most nodes have been seen to have that date. Never for a node that hears no peer. */
  public boolean isDateSure() {
    var known = count;
    long at = known.at(monotonicMillis.getAsLong());
    return wallClocks.isDateSure(known.name(), wallMillis.getAsLong() - at, at);
  }

  /**
   * The {@link #shared} time since which this node would have seen a sleep of all machines in their
   * {@link WallClocks}, and has seen none. A gap ends it too: the count may be that of a sleeper,
   * which has met only nodes that started meanwhile.
   */
  public long steadySinceMillis() {
    var known = count;
    if (known.zeroMillis == NEVER) return nowMillis();
    long at = known.at(monotonicMillis.getAsLong());
    long steadyMillis = Math.max(known.gapMillis, wallClocks.steadySinceMillis(known.name(), at));
    return known.name() + steadyMillis;
  }

  public boolean isBeforeGap(long momentMillis) {
    return momentMillis <= gapMillis;
  }

  /**
   * When counts last met that disagreed on the time of day, by {@link #nowMillis}. This node may
   * have been suspended before then, and the clock has not leapt for it.
   */
  public long disagreementMillis() {
    return disagreementMillis;
  }

  /** How often it has turned out that this node has missed a second or more, or may have. */
  public int breaks() {
    return breaks.get();
  }

  /** How often a peer has shown that this machine had missed over ten seconds at once. */
  public int longLeaps() {
    return longLeaps.get();
  }

  /** Whether it has heard from a peer, and so has a count. */
  public boolean isShared() {
    return count.zeroMillis != NEVER;
  }

  /**
   * Says what {@link #shared} time an earlier process on this machine would have by now. If its
   * count turns out to be far ahead of that, that is a {@linkplain #longLeaps long leap}.
   */
  public synchronized void expect(long sharedMillis) {
    formerLeadMillis = OptionalLong.of(sharedMillis - monotonicMillis.getAsLong());
  }

  /** Take it after the frame's messages were made. */
  public Reading reading() {
    var known = count;
    long own = monotonicMillis.getAsLong();
    var day = timeOfDay.sample(own);
    return new Reading(
        known.origin,
        known.at(own),
        known.gapMillis,
        own + offsetMillis,
        day.millis(),
        day.missedMillis());
  }

  /** Returns whether the frame's messages may be delivered. */
  @CanIgnoreReturnValue
  public boolean hear(Sender sender, Reading peer) {
    return hear(
        sender,
        peer.origin,
        peer.millis,
        peer.gapMillis,
        peer.sendersMillis,
        peer.wallMillis,
        peer.missedMillis);
  }

  /** Hears a process of which nothing else is known. */
  public void hear(Reading peer) {
    hear(new Sender(), peer);
  }

  /** Hears an encoded {@link Reading}, and makes no object unless it is news. */
  public boolean hear(Sender sender, Decoder in) {
    return hear(
        sender, in.fixed64(), in.fixed64(), in.fixed64(), in.fixed64(), in.fixed64(), in.fixed64());
  }

  private boolean hear(
      Sender sender,
      long origin,
      long millis,
      long peersGapMillis,
      long sendersMillis,
      long wallMillis,
      long missedMillis) {
    var known = count;
    // A later frame has told all that this one knew, and its delay would look like a sleep.
    boolean isOtherCount = nameOf(origin) != known.name();
    if (isOtherCount && origin > known.origin && sendersMillis < sender.latestMillis) return true;
    long own = monotonicMillis.getAsLong();
    boolean isNoNews =
        own - heardMillis < CallLimits.SLACK_MILLIS
            && origin == known.origin
            && millis <= known.at(own) + TOLERANCE_MILLIS
            && peersGapMillis <= known.gapMillis;
    if (!isNoNews) {
      var peer =
          new Reading(origin, millis, peersGapMillis, sendersMillis, wallMillis, missedMillis);
      if (isOtherCount && dropsAsLate(sender, peer, own)) return false;
      learn(peer);
    }
    // A sender's first frame may be all that is ever known of it, and one clock must count once.
    known = count;
    if (sender.latestMillis != NEVER && nameOf(origin) == known.name()) {
      long at = known.at(own);
      long ownLeadMillis = this.wallMillis.getAsLong() - at;
      wallClocks.hear(sender.wallClock, known.name(), wallMillis - millis, ownLeadMillis, at);
    }
    if (sendersMillis > sender.latestMillis) sender.latestMillis = sendersMillis;
    return true;
  }

  /** A sender that stays behind has a slow clock, and may never be spoken to until it is heard. */
  private boolean dropsAsLate(Sender sender, Reading peer, long own) {
    boolean bringsAGap =
        peer.gapMillis > 0 && peer.millis - peer.gapMillis < CallLimits.SLACK_MILLIS;
    var day = timeOfDay.sample(own);
    boolean isBehind =
        peer.sendersMillis < own + offsetMillis
            && peer.wallMillis < day.millis() - CallLimits.SLACK_MILLIS;
    if (bringsAGap || !isBehind || agrees(peer, own, day)) {
      sender.droppedMillis = NEVER;
      return false;
    }
    if (sender.droppedMillis == NEVER) sender.droppedMillis = own;
    return own - sender.droppedMillis < CallLimits.PROMPT_MILLIS;
  }

  private boolean agrees(Reading peer, long own, TimeOfDay.Sample day) {
    return Math.abs(own + offsetMillis - peer.sendersMillis) <= CallLimits.SLACK_MILLIS
        || day.explains(new TimeOfDay.Sample(peer.wallMillis, peer.missedMillis));
  }

  /** Other threads skip this once they see its count, so the count is published last. */
  private synchronized void learn(Reading peer) {
    long own = monotonicMillis.getAsLong();
    var known = count.zeroMillis == NEVER ? new Count(count.origin, own, 0) : count;
    var day = timeOfDay.sample(own);
    var next =
        nameOf(peer.origin) == known.name()
            ? catchUp(known, peer, own)
            : merge(known, peer, own, day);
    if (next.name() != known.name() && isFarAheadOfExpected(next, own)) {
      breaks.incrementAndGet();
      longLeaps.incrementAndGet();
    }
    if (next.gapMillis > 0) {
      markGap(Math.min(own, next.zeroMillis + next.gapMillis));
      if (next.name() != known.name() || next.gapMillis != known.gapMillis) {
        disagreementMillis = Math.min(own, next.zeroMillis + next.gapMillis) + offsetMillis;
        timeOfDay.settleUpTo(next.zeroMillis + next.gapMillis);
      }
    }
    // Its peers may have been suspended while it ran on alone. Their count is then behind by as
    // much, and would hide a suspension of its own.
    if (heardMillis != NEVER && own - heardMillis > CallLimits.PATIENCE_MILLIS) markGap(own);
    count = next;
    heardMillis = own;
  }

  /** Another count lies years away, and says nothing. */
  private synchronized boolean isFarAheadOfExpected(Count met, long own) {
    if (formerLeadMillis.isEmpty()) return false;
    long aheadMillis = met.sharedAt(own) - own - formerLeadMillis.getAsLong();
    return aheadMillis > LONG_LEAP_MILLIS && aheadMillis < 1L << (COUNT_BITS - 1);
  }

  private synchronized Count catchUp(Count known, Reading peer, long own) {
    long behindMillis = peer.millis - known.at(own);
    long leapMillis = behindMillis > TOLERANCE_MILLIS ? behindMillis : 0;
    offsetMillis += leapMillis;
    if (leapMillis >= CallLimits.SLACK_MILLIS) breaks.incrementAndGet();
    if (leapMillis > LONG_LEAP_MILLIS) longLeaps.incrementAndGet();
    timeOfDay.settle(leapMillis);
    return new Count(
        Math.min(known.origin, peer.origin),
        known.zeroMillis - leapMillis,
        Math.max(known.gapMillis, peer.gapMillis));
  }

  /**
   * The nodes of one count may have run a shard while a node of the other was suspended. Only their
   * agreeing on the time of day rules that out. A count that has just begun does not, since its
   * node's earlier process may have run the shard.
   *
   * <p>If they agree only since a wall clock was stepped, the step may have ended a suspension.
   * That matters only while a call from before it can still run. A leap would age the calls after
   * it.
   */
  private Count merge(Count known, Reading peer, long own, TimeOfDay.Sample day) {
    var peers = new Count(peer.origin, own - peer.millis, peer.gapMillis);
    return agrees(peer, own, day)
        ? prevailing(known, peers)
        : withGap(prevailing(known, peers), own);
  }

  /**
   * A node that starts on a slow clock has the lowest origin, but must not end the cluster's count.
   * The two sides may judge the lengths differently, so the origins have the last word.
   */
  private static Count prevailing(Count one, Count other) {
    if (one.zeroMillis < other.zeroMillis - CallLimits.PROMPT_MILLIS)
      return one.before(other.origin);
    if (other.zeroMillis < one.zeroMillis - CallLimits.PROMPT_MILLIS)
      return other.before(one.origin);
    return one.origin < other.origin ? one : other;
  }

  private static long nameOf(long origin) {
    return origin << COUNT_BITS;
  }

  private static Count withGap(Count count, long own) {
    return new Count(count.origin, count.zeroMillis, Math.max(1, count.at(own)));
  }

  private void markGap(long ownMillis) {
    if (ownMillis + offsetMillis <= gapMillis) return;
    gapMillis = ownMillis + offsetMillis;
    if (gapMillis >= startMillis) breaks.incrementAndGet();
  }
}
