package com.tidewell.tideq.cluster.hosting;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.raft.health.Crowding;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how much a node that has been away takes on, by whether the cluster is better off with it
 * than without. Its replicas go on declining, and it invites its own shards in a few steps, the
 * lightest first.
 *
 * <ul>
 *   <li>While its partners have room, each step waits until the whole node has been well for a
 *       while, and a lead that swamps it is given back.
 *   <li>While they are swamped and it is not, it is {@linkplain #isNeeded needed}. It then does not
 *       warm up, opens its port, and invites each shard as soon as that is level.
 * </ul>
 *
 * <p>A shard's leader sees only that shard's replica, so only the node itself can tell that. Its
 * loops share this, since any of them may be standing still. See journal/taking-leads-back.md and
 * journal/better-off-with-it.md.
 */
public final class Homecoming {
  private static final Logger LOG = LoggerFactory.getLogger(Homecoming.class);

  /** Where this node's replicas of one shard stand. */
  enum Position {
    LEADERLESS,
    BEHIND,
    LEVEL,
    /** It leads, and its entries wait long for their commit. */
    BACKED_UP,
    LEADING;

    boolean leads() {
      return this == BACKED_UP || this == LEADING;
    }

    boolean follows() {
      return this == BEHIND || this == LEVEL;
    }
  }

  private enum Phase {
    /** No other node is known to have one of its leads yet. */
    AWAY,
    RETURNING,
    HOME
  }

  private static final int STEPS = 4;
  private static final long WELL_MILLIS = 1_000;

  /** A leader may have reasons of its own to keep a lead. */
  private static final long ARRIVAL_MILLIS = 3_000;

  /** For so long a lead is on trial. Its clients have followed it by then. */
  private static final long TRIAL_MILLIS = 3_000;

  /** In all. A node may be this busy for good, and its partners carry its leads meanwhile. */
  private static final long PATIENCE_MILLIS = 30_000;

  /** An ejection begins the return anew. Others do not wait for a node that stays slow. */
  private static final long AWAITED_MILLIS = 60_000;

  /** A quarter of a core. More shows that the last leads run code which is not compiled yet. */
  private static final long COMPILING_MILLIS = WELL_MILLIS / 4;

  /** Partners with room have worked off the backlog of a hiccup or a failover by then. */
  private static final long NEEDED_MILLIS = 1_000;

  /** A loop reports every 100 ms. */
  private static final long STILL_MILLIS = 250;

  /** Above this, one more step's leads would not fit. */
  private static final double FULL_LOAD = 0.7;

  /** Below this, there is nothing to wait for. */
  private static final double IDLE_LOAD = 0.05;

  /** A node that was cut off is idle too, and its replicas need that long to find that they lag. */
  private static final long NEWS_MILLIS = 500;

  private final Map<Integer, Position> positions = new HashMap<>();
  private final Set<Integer> invited = new HashSet<>();
  private final Set<Integer> givenBack = new HashSet<>();

  /** By shard, when this node was last seen to follow it. */
  private final Map<Integer, Long> followedMillis = new HashMap<>();

  private final List<Loop> loops;
  private final long[] heardMillis;
  private final Crowding crowding;
  private final Streak relief = new Streak();
  private boolean isNeeded;
  private Phase phase = Phase.AWAY;
  private List<Integer> own = List.of();
  private boolean hasLed;
  private boolean isCold;
  private boolean needsTime;
  private long awaitedUntilMillis;
  private LongSupplier compilerMillis = () -> 0;

  /** What the compiler had spent when the node was last unwell. */
  private long compiledMillis;

  private long givesBackUntilMillis = Long.MIN_VALUE;
  private long beganMillis;
  private long stepMillis;
  private long unwellMillis;
  private String lastTrouble = "";

  public Homecoming(List<Loop> loops, Crowding crowding) {
    this.crowding = crowding;
    this.loops = loops;
    heardMillis = new long[loops.size()];
    Arrays.fill(heardMillis, Long.MIN_VALUE);
  }

  /** See {@code Node#watchCompiler}. */
  public synchronized void watchCompiler(LongSupplier spentMillis, boolean isCold) {
    this.isCold = isCold;
    compilerMillis = spentMillis;
  }

  synchronized void note(int shard, Position position) {
    if (shard != Groups.CATALOG_SHARD) positions.put(shard, position);
  }

  synchronized void forget(int shard) {
    positions.remove(shard);
  }

  /**
   * Each loop calls it at each tick.
   *
   * @param own the shards that prefer this node, the lightest first
   */
  synchronized void review(Loop loop, List<Integer> own, boolean warmsUp, boolean isEjected) {
    this.own = own;
    long now = loop.nowMillis();
    heardMillis[loops.indexOf(loop)] = now;
    isNeeded = relief.update(crowding.canRelievePartners(), now) >= NEEDED_MILLIS;
    boolean leads = positions.values().stream().anyMatch(Position::leads);
    boolean declines = warmsUp || isEjected;
    hasLed |= leads;
    boolean isOut = isOut(leads);
    if (isOut || warmsUp) awaitedUntilMillis = now + AWAITED_MILLIS;
    if (isOut || declines) {
      phase = Phase.AWAY;
      hasLed = false;
    }
    if (phase == Phase.AWAY && own.stream().anyMatch(shard -> at(shard).follows())) begin(now);
    else if (phase == Phase.AWAY && leads && !declines) phase = Phase.HOME;
    if (now < givesBackUntilMillis) watchNewLeads(now);
    if (phase == Phase.RETURNING && !declines) advance(loop.load(), now);
    if (phase == Phase.HOME) awaitedUntilMillis = Long.MIN_VALUE;
    needsTime = phase == Phase.RETURNING && now < awaitedUntilMillis && loop.load() >= IDLE_LOAD;
  }

  /** See {@code Node#isNeeded}. */
  public synchronized boolean isNeeded() {
    return isNeeded;
  }

  /** Whether the node is still returning, and has enough work for that to matter. */
  synchronized boolean needsTime() {
    return needsTime;
  }

  /**
   * Whether that shard's replicas are to decline. A lead that is here stays, unless it has failed
   * its trial. Those of other nodes come only if one of them goes, and then a warm node had better
   * take its share at once.
   */
  synchronized boolean holdsOff(int shard) {
    return phase == Phase.RETURNING
        && (isCold || own.contains(shard))
        && !invited.contains(shard)
        && (!at(shard).leads() || givenBack.contains(shard));
  }

  /** Lag alone does not count, and a node that is never given a lead returns only once. */
  private boolean isOut(boolean leads) {
    if (leads) return false;
    if (positions.values().stream().noneMatch(Position::follows)) return true;
    return hasLed && positions.containsValue(Position.BEHIND);
  }

  private void begin(long now) {
    phase = Phase.RETURNING;
    invited.clear();
    givenBack.clear();
    givesBackUntilMillis = now + AWAITED_MILLIS;
    beganMillis = now;
    stepMillis = now;
    waitAnew(now);
  }

  /** No light lead shows that a heavy one would be too much, nor compiles its code. */
  private void watchNewLeads(long now) {
    boolean isSwamped = crowding.isWorseThanPartners();
    for (int shard : own) {
      if (at(shard).follows()) followedMillis.put(shard, now);
      if (isSwamped && isOnTrial(shard, now) && invited.remove(shard)) giveBack(shard, now);
    }
  }

  private boolean isOnTrial(int shard, long now) {
    return at(shard).leads()
        && followedMillis.getOrDefault(shard, Long.MIN_VALUE) > now - TRIAL_MILLIS;
  }

  private void giveBack(int shard, long now) {
    LOG.info("This node cannot carry the lead of shard {} yet, and gives it back", shard);
    givenBack.add(shard);
    phase = Phase.RETURNING;
    awaitedUntilMillis = givesBackUntilMillis;
    waitAnew(now);
  }

  private void advance(double load, long now) {
    boolean awaits = invited.stream().anyMatch(shard -> at(shard).follows());
    if (awaits && now - stepMillis < ARRIVAL_MILLIS) waitAnew(now);
    else if (isNeeded && own.stream().anyMatch(this::couldCome)) step(this::couldCome, now);
    else if (hasBeenWell(load, now)) step(this::holdsOff, now);
  }

  private boolean couldCome(int shard) {
    return holdsOff(shard) && at(shard) == Position.LEVEL;
  }

  private boolean hasBeenWell(double load, long now) {
    String trouble = trouble(load, now);
    if (!trouble.isEmpty()) lastTrouble = trouble;
    if (!trouble.isEmpty() && now - beganMillis < PATIENCE_MILLIS) waitAnew(now);
    boolean isIdle = trouble.isEmpty() && load < IDLE_LOAD && now - beganMillis >= NEWS_MILLIS;
    return isIdle || now - unwellMillis >= WELL_MILLIS;
  }

  /** Empty if the node is well. */
  private String trouble(double load, long now) {
    if (Arrays.stream(heardMillis).anyMatch(millis -> millis < now - STILL_MILLIS)
        || !positions.keySet().containsAll(own)) return "a loop that stood still";
    if (positions.containsValue(Position.BEHIND)) return "a replica that was behind";
    if (positions.containsValue(Position.BACKED_UP)) return "a shard that committed slowly";
    if (load > FULL_LOAD) return "busy loops";
    boolean compiles = compilerMillis.getAsLong() - compiledMillis > COMPILING_MILLIS;
    return compiles && !invited.isEmpty() && load >= IDLE_LOAD ? "the compiler" : "";
  }

  private void step(Predicate<Integer> isWanted, long now) {
    var next = own.stream().filter(isWanted).limit(Math.ceilDiv(own.size(), STEPS)).toList();
    LOG.info(
        "This node {}, {} ms into its return{}",
        next.isEmpty() ? "takes any lead again" : "asks for the leads of shards " + next,
        now - beganMillis,
        isNeeded
            ? ". Its partners are swamped"
            : lastTrouble.isEmpty() ? "" : ". It waited for " + lastTrouble);
    if (next.isEmpty()) {
      phase = Phase.HOME;
      isCold = false;
    }
    invited.addAll(next);
    stepMillis = now;
    waitAnew(now);
    lastTrouble = "";
  }

  private void waitAnew(long now) {
    unwellMillis = now;
    compiledMillis = compilerMillis.getAsLong();
  }

  private Position at(int shard) {
    return positions.getOrDefault(shard, Position.LEADERLESS);
  }
}
