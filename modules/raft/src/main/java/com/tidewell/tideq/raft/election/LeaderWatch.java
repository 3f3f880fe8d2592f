package com.tidewell.tideq.raft.election;

import com.tidewell.tideq.raft.health.FailureDetector;
import com.tidewell.tideq.raft.health.Ticker;
import com.tidewell.tideq.raft.message.Message.Heartbeat;
import com.tidewell.tideq.raft.message.Trouble;
import com.tidewell.tideq.raft.replica.Core;
import com.tidewell.tideq.raft.replica.Group;

/**
 * A follower's judgement of its leader: silent, or heard but failing. All is timed on the {@link
 * FailureDetector}'s clock, so a follower that was itself stalled blames nobody.
 */
public final class LeaderWatch {
  private static final long STUCK_MILLIS = 750;

  /** If a new leader is stuck too, leaders are not to blame, and each gets twice the time. */
  private static final int MAX_STUCK_SHIFT = 5;

  /** So long without trouble takes one doubling back. */
  private static final long FORGIVE_MILLIS = 5_000;

  /**
   * An overloaded follower reads its leader's entries many turns after they were sent. So it is
   * patient for that many times its own delay: journal/noticing-a-failed-leader.md.
   */
  private static final int TURNS_PER_COMMIT = 64;

  private final Core<?> core;
  private final Group group;
  private final Ticker ticker;
  private final FailureDetector detector;
  private FailureDetector.Peer peer;
  private int leader;
  private long term;
  private int silentTicks;
  private Trouble trouble = Trouble.NONE;
  private long troubleSinceMillis;
  private long unansweredSinceMillis;
  private long goneUntilMillis = Long.MIN_VALUE;
  private int stuckShift;
  private int calmTicks;

  LeaderWatch(Core<?> core) {
    this.core = core;
    group = core.group;
    ticker = group.node.ticker(group.loop);
    detector = ticker.detector;
    peer = detector.peer(group.self);
  }

  public void heard(int node) {
    boolean known = node == leader && core.term() == term;
    if (!known) beginTerm(node);
    peer.heard(known);
    silentTicks = 0;
  }

  /** It was replaced, and yet is alive: it deserves more patience next time. */
  public void heardDeposed(int node) {
    detector.peer(node).heard(true);
  }

  void onHeartbeat(Heartbeat heartbeat) {
    long now = detector.nowMillis();
    boolean unanswered = heartbeat.trouble() == Trouble.UNANSWERED;
    if (trouble != Trouble.UNANSWERED) unansweredSinceMillis = now;
    else if (!unanswered) peer.noteGap(now - unansweredSinceMillis);
    // A leader that is stuck and slow as well says now one thing, and now the other.
    if (trouble == Trouble.NONE || mayBeWaitedFor()) troubleSinceMillis = now;
    trouble = heartbeat.trouble();
  }

  /** Its last messages may still come by another link, and show no life. */
  void linkLost() {
    goneUntilMillis = detector.nowMillis() + group.settings.heartbeatMillis() / 2;
  }

  void tick() {
    silentTicks++;
    // On a full link, a heartbeat that is lost comes again no sooner than a round trip later.
    peer.noteGap(group.settings.heartbeatMillis() + roundTripMillis());
    calmTicks = trouble == Trouble.NONE ? calmTicks + 1 : 0;
    if (calmTicks < group.ticks(FORGIVE_MILLIS)) return;
    calmTicks = 0;
    stuckShift = Math.max(0, stuckShift - 1);
  }

  /** 0 or less once it is. A node that still leads other groups has longer for this one. */
  long millisUntilSilent() {
    long timeoutMillis = peer.timeoutMillis();
    // The first tick of a silence comes at once, so it does not count.
    long groupSilentMillis = (silentTicks - 1L) * group.settings.heartbeatMillis();
    return Math.min(
        timeoutMillis - peer.silentMillis(),
        Math.max(timeoutMillis, group.settings.electionMillis()) - groupSilentMillis);
  }

  /**
   * 0 or less once it is. No further heartbeat is needed: TCP soon stops sending for a node that
   * hears nothing, and its silence would be counted only from then.
   */
  long millisUntilFailing() {
    if (detector.nowMillis() < goneUntilMillis) return 0;
    if (trouble == Trouble.NONE) return Long.MAX_VALUE;
    return millisUntilBlamed() + TURNS_PER_COMMIT * ticker.nodeDelays().loopLowMicros() / 1000;
  }

  private long roundTripMillis() {
    long leaders = group.node.latencyProbes().linkOf(leader).lowMicros();
    return Math.max(leaders, ticker.nodeDelays().link().lowMicros()) / 1000;
  }

  private long millisUntilBlamed() {
    if (trouble == Trouble.STUCK) return millisUntilStuck();
    // It has gone unanswered for a tick or two before it says so.
    long timeoutMillis = peer.timeoutMillis() - group.settings.heartbeatMillis();
    return Math.min(
        unansweredSinceMillis + timeoutMillis - detector.nowMillis(), millisUntilStuck());
  }

  private long millisUntilStuck() {
    return troubleSinceMillis + (STUCK_MILLIS << stuckShift) - detector.nowMillis();
  }

  private boolean mayBeWaitedFor() {
    return group.storage.stalledMillis() >= group.settings.heartbeatMillis() / 2
        || core.puller.isInstalling()
        || group.storage.isExhausted();
  }

  private void beginTerm(int node) {
    if (trouble != Trouble.NONE && millisUntilStuck() <= group.settings.heartbeatMillis())
      stuckShift = Math.min(stuckShift + 1, MAX_STUCK_SHIFT);
    leader = node;
    term = core.term();
    peer = detector.peer(node);
    trouble = Trouble.NONE;
    goneUntilMillis = Long.MIN_VALUE;
  }
}
