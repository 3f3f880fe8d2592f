package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spaces out the calls of one router's heavy tenants, while they saturate a node that light tenants
 * use too. Turns alone get a light tenant its share, but only a node with time to spare is quick.
 *
 * <p>The pace follows the load that leaders report with their credit, and this node's own. A slow
 * disk or link adds nothing to that, so neither is taken for a flood.
 *
 * <p>A backlog looks just like a flood, so a mistake must be cheap. Pacing refuses nothing, holds
 * no call for over two seconds, and leaves heavy tenants twice their {@link BaselineRate}, and on
 * top of that as much as all light ones get. Those who show a rate that the nodes can serve get a
 * {@link Reprieve}.
 */
final class Pacer {
  static final long MAX_HOLD_MILLIS = 2_000;

  private static final Logger LOG = LoggerFactory.getLogger(Pacer.class);

  /** A little short of saturation, since credit by itself holds a flooded node about there. */
  private static final int FLOODED_PERCENT = Contention.SATURATED_PERCENT - 5;

  /** The load at which a light tenant's slowest calls take less than twice as long as alone. */
  private static final int TARGET_PERCENT = 40;

  private static final long ROUND_MILLIS = 100;

  /**
   * With less than this many times the light tenants' calls, it is everybody's load and no flood.
   */
  private static final int FLOOD_RATIO = 2;

  /** While most heavy calls take less, no queue stands, and a busy node is keeping up. */
  private static final int QUEUED_MILLIS = 10;

  private static final int TIMED_EVERY = 8;

  /** A burst, or the backlog of a failover, is worked off at full speed for this long. */
  private static final int ROUNDS_TO_BEGIN = 10;

  /** Pacing ends once no call has had to wait at the end of so many rounds. */
  private static final int ROUNDS_TO_END = 10;

  /**
   * Light tenants whose rate falls below this part of what it was, and about as far as the heavy
   * ones', are waiting for those, as when one program serves them all. Pacing then does them harm.
   */
  private static final double HARMED_BELOW = 0.7;

  private static final double IN_STEP_BELOW = 1.3;
  private static final int ROUNDS_OF_HARM = 30;

  /** A lower rate of light tenants, in weight a millisecond, is too uneven to judge by. */
  private static final double LEAST_JUDGED = 0.3;

  /** Enough to catch up after an outage, with the calls of a lost node on top. */
  private static final int TIMES_USUAL = 2;

  /** The part of their saturated rate at which pacing begins. */
  private static final double FIRST_KEPT = 0.2;

  /** Of the saturated rate. If the load is high even then, it is not the heavy tenants' doing. */
  private static final double LEAST_KEPT = 0.05;

  /**
   * Then heavy tenants are spared until they let up. A backlog that grows faster than the pace
   * would otherwise never be worked off.
   */
  private static final long LONGEST_MILLIS = 300_000;

  private static final long LET_UP_MILLIS = 10_000;

  /** What an error of the whole target does to the pace in each round. */
  private static final double INTEGRAL_GAIN = 0.08;

  /** And what it does once. That makes up for the four rounds by which a load lags. */
  private static final double PROPORTIONAL_GAIN = 4 * INTEGRAL_GAIN;

  /** In weight a millisecond. It evens out the paces of routers that began with different ones. */
  private static final double STEP = 0.015;

  /** How much unused time may be made up for. A loop's timers are no more exact. */
  private static final int BURST_MILLIS = 3;

  /** How much of what light tenants have earned the heavy ones can be saved up. */
  private static final int MOST_EARNED = 256;

  private final Loop loop;
  private final FlowControl flow;
  private final Budget budget;
  private final FairQueue waiting = new FairQueue();
  private final BaselineRate baseline = new BaselineRate();
  private final Reprieve reprieve = new Reprieve();
  private final Runnable endRound = this::endRound;
  private final Runnable tick = this::tick;

  private boolean isPacing;
  private boolean isOverrun;
  private double weightPerMillis;
  private double leastPerMillis;
  private double lastError;
  private long beganMillis;
  private long sparedUntilMillis = LeaderCache.NEVER;

  /** The calls so far would have left by then, had they kept to the pace. */
  private double paidUntilMillis;

  private int earned;

  // Of this round.
  private long heavyWeight;
  private long askedWeight;
  private long lightWeight;
  private long lastAccount;
  private int answers;

  /** By how many the quick calls outnumber the slow, of those that were timed. */
  private int quickLead;

  private int highestPercent;

  /** The same, of the nodes for which tenants compete. */
  private int contendedPercent;

  /** By how many rounds those that speak for beginning to pace, or for ending it, lead. */
  private int rounds;

  /** What heavy tenants were served in the rounds that have spoken for beginning, smoothed. */
  private double saturatedPerMillis;

  /** The same for light ones. */
  private double lightPerMillis;

  private int harmedRounds;

  private boolean isInRound;
  private boolean isTicking;

  Pacer(Loop loop, FlowControl flow, Budget budget) {
    this.loop = loop;
    this.flow = flow;
    this.budget = budget;
  }

  boolean isPacing() {
    return isPacing;
  }

  /** Whether a flood has more calls waiting than it may hold, and so gets more than its pace. */
  boolean isOverrun() {
    return isOverrun;
  }

  boolean holdsCallsOf(long account) {
    return isTicking && waiting.holdsCallsOf(account);
  }

  /** Takes a heavy tenant's call that has been answered, and the credit that came with that. */
  void answered(PendingCall call, Credit credit) {
    if (!isInRound) beginRound();
    heavyWeight += call.weight();
    lastAccount = call.account;
    if (!call.parks() && answers++ % TIMED_EVERY == 0)
      quickLead += loop.clusterClock().nowMillis() - call.startMillis < QUEUED_MILLIS ? 1 : -1;
    hear(credit.loadPercent, credit.isContended);
  }

  /** Returns false if it keeps the call, to give it to its route later. */
  boolean admits(PendingCall call, long now) {
    if (call.heavyIn != null || call.wasHeavy) askedWeight += call.weight();
    if (call.heavyIn == null) {
      if (!call.wasHeavy) lightWeight += call.weight();
      else if (isInRound) heavyWeight += call.weight();
      if (isPacing) earned = Math.min(earned + call.weight(), MOST_EARNED);
      return true;
    }
    if (!isPacing || (waiting.isEmpty() && pay(call, now))) return true;
    waiting.add(call);
    flow.waitingForPace.incrementAndGet();
    flow.waitedForPace.incrementAndGet();
    if (!isTicking) loop.schedule(1, tick);
    isTicking = true;
    return false;
  }

  void remove(PendingCall call) {
    waiting.remove(call);
    flow.waitingForPace.decrementAndGet();
  }

  private boolean pay(PendingCall call, long now) {
    if (earned > 0) {
      earned -= call.weight();
      return true;
    }
    if (paidUntilMillis > now) return false;
    double pace = Math.max(weightPerMillis, (double) waiting.weight() / MAX_HOLD_MILLIS);
    paidUntilMillis = Math.max(paidUntilMillis, (double) now - BURST_MILLIS) + call.weight() / pace;
    return true;
  }

  private void tick() {
    long now = loop.clusterClock().nowMillis();
    boolean letsGo = !isPacing || budget.isScarce();
    for (PendingCall call; (call = waiting.peek()) != null && (letsGo || pay(call, now)); ) {
      waiting.take(call);
      flow.waitingForPace.decrementAndGet();
      call.route.paced(call, now);
    }
    isTicking = !waiting.isEmpty();
    if (isTicking) loop.schedule(1, tick);
  }

  private void beginRound() {
    isInRound = true;
    lightWeight = 0;
    askedWeight = 0;
    loop.schedule(ROUND_MILLIS, endRound);
  }

  private void hear(int percent, boolean isContended) {
    highestPercent = Math.max(highestPercent, percent);
    if (isContended) contendedPercent = Math.max(contendedPercent, percent);
  }

  private void endRound() {
    long now = loop.nowMillis();
    hear(flow.contention.loadPercent(), flow.contention.isContended());
    baseline.add(heavyWeight, !isPacing && !isFlooded(highestPercent), now);
    if (isPacing) steer(now);
    else watch(now);
    isInRound = false;
    if (isPacing || rounds > 0) beginRound();
    heavyWeight = 0;
    answers = 0;
    quickLead = 0;
    highestPercent = 0;
    contendedPercent = 0;
  }

  private boolean isFlooded(int percent) {
    return percent >= FLOODED_PERCENT && quickLead <= 0;
  }

  private void watch(long now) {
    if (reprieve.lasts(now)
        || !isFlooded(contendedPercent)
        || heavyWeight <= FLOOD_RATIO * lightWeight) {
      rounds = Math.max(0, rounds - 1);
      return;
    }
    saturatedPerMillis += ((double) heavyWeight / ROUND_MILLIS - saturatedPerMillis) / ++rounds;
    lightPerMillis += ((double) lightWeight / ROUND_MILLIS - lightPerMillis) / rounds;
    if (rounds < ROUNDS_TO_BEGIN) return;
    rounds = 0;
    if (now < sparedUntilMillis) {
      sparedUntilMillis = now + LET_UP_MILLIS;
      return;
    }
    leastPerMillis =
        Math.max(LEAST_KEPT * saturatedPerMillis, TIMES_USUAL * baseline.weightPerMillis());
    weightPerMillis = Math.max(leastPerMillis, FIRST_KEPT * saturatedPerMillis);
    lastError = error();
    earned = 0;
    beganMillis = now;
    harmedRounds = 0;
    isPacing = true;
    reprieve.pacingBegins(now);
    LOG.atWarn()
        .addKeyValue("accountId", "%012d".formatted(lastAccount))
        .addKeyValue("callsPerSecond", Math.round(1000 * saturatedPerMillis))
        .log("A tenant is flooding, and this loop now slows it and any other that is");
  }

  private boolean harmsLightTenants() {
    if (contendedPercent == 0 || lightPerMillis < LEAST_JUDGED) return false;
    double lightKept = lightWeight / (lightPerMillis * ROUND_MILLIS);
    double heavyKept = heavyWeight / (saturatedPerMillis * ROUND_MILLIS);
    return lightKept < Math.min(HARMED_BELOW, IN_STEP_BELOW * heavyKept);
  }

  private boolean earnsReprieve(long now) {
    double asked = (double) askedWeight / ROUND_MILLIS;
    double served = (double) heavyWeight / ROUND_MILLIS;
    return reprieve.isEarned(asked, served, saturatedPerMillis, waiting.weight(), now);
  }

  private double error() {
    return (double) (TARGET_PERCENT - contendedPercent) / TARGET_PERCENT;
  }

  /** With nobody left to gain from it, no load counts, and the pace soon rises. */
  private void steer(long now) {
    double error = error();
    double change = INTEGRAL_GAIN * error + PROPORTIONAL_GAIN * (error - lastError);
    lastError = error;
    // A pace that nobody is waiting for must not grow, or it would take long to bind again.
    if (change < 0 || !waiting.isEmpty())
      weightPerMillis = Math.max(leastPerMillis, weightPerMillis * Math.exp(change) + STEP);
    isOverrun =
        contendedPercent > TARGET_PERCENT
            && (budget.isScarce() || waiting.weight() > weightPerMillis * MAX_HOLD_MILLIS);
    rounds = waiting.isEmpty() && !isOverrun ? rounds + 1 : 0;
    harmedRounds = harmsLightTenants() ? harmedRounds + 1 : Math.max(0, harmedRounds - 1);
    if (now - beganMillis > LONGEST_MILLIS || harmedRounds >= ROUNDS_OF_HARM)
      sparedUntilMillis = now + LET_UP_MILLIS;
    else if (rounds < ROUNDS_TO_END && !earnsReprieve(now)) return;
    rounds = 0;
    isPacing = false;
    isOverrun = false;
  }
}
