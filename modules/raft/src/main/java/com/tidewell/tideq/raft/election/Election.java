package com.tidewell.tideq.raft.election;

import com.tidewell.tideq.raft.log.RaftLog;
import com.tidewell.tideq.raft.message.Message.Heartbeat;
import com.tidewell.tideq.raft.message.Message.Vote;
import com.tidewell.tideq.raft.message.Message.VoteRequest;
import com.tidewell.tideq.raft.recovery.Trust;
import com.tidewell.tideq.raft.replica.Core;
import com.tidewell.tideq.raft.replica.Group;
import java.util.ArrayList;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Campaigning and voting. A campaign starts with a pre-vote, so a replica that cannot win never
 * raises the term, and one that is merely cut off never deposes a working leader.
 *
 * <pre>
 * IDLE ── no live leader ──▶ PRE_VOTE ── won ──▶ VOTE, in a new term ── won ──▶ leading
 *  │ ▲                          │                 │   ▲
 *  │ └─ a leader, or a new term ┴─────────────────┘   │
 *  └────────── the leader asks it to take over ───────┘
 * </pre>
 *
 * <p>Invariant: <b>a term has at most one leader, which holds every committed entry.</b> A replica
 * votes once in a term, never for a log that is behind its own, and only answers once the vote is
 * synced. A disk that was rolled back could vote twice, and so a suspect's vote counts only if
 * every voter has answered. {@code HardStateLog.vote} asserts the single vote, and {@code
 * Divergence.onTwoLeaders} ends a term in which an unnoticed rollback has broken this.
 */
public final class Election {
  private enum Phase {
    IDLE,
    PRE_VOTE,
    VOTE
  }

  private static final Logger LOG = LoggerFactory.getLogger(Election.class);

  /** Long enough for the first in rank to have asked, and short against an election timeout. */
  private static final int STAGGER_MILLIS = 25;

  /** Lets the other voters notice the lost link too. */
  private static final int GRACE_MILLIS = 2;

  private static final int HURRIED_TRIES = 3;
  private static final int MAX_BACKOFF_SHIFT = 2;

  public final LeaderWatch watch;

  private final Core<?> core;
  private final Group group;
  private final RaftLog log;
  private final Map<Integer, Trust> votes = new TreeMap<>();

  /** By candidate, the last request that came during the roll call. */
  private final Map<Integer, VoteRequest> heldRequests = new TreeMap<>();

  private Phase phase = Phase.IDLE;
  private long nonce;
  private int silentTicks;
  private int patienceTicks;
  private int hurriedTries;

  /** Whether it had the first turn when the leader was last lost. */
  private boolean standsFirst;

  /** Whether the leader is to be replaced although it is heard. It is followed until then. */
  private boolean deposing;

  /** Patience grows with it, so that an election ends even on disks slower than its timeout. */
  private int leaderlessTerms;

  public Election(Core<?> core) {
    this.core = core;
    group = core.group;
    log = core.log;
    watch = new LeaderWatch(core);
    drawPatience();
  }

  /** Tries at once, which is harmless if the group has a leader. */
  public void hurry() {
    hurriedTries = HURRIED_TRIES;
    group.after(0, this::canvassIfIdle);
  }

  public void afterRollCall() {
    heldRequests.forEach((candidate, request) -> {
      if (request.term() == core.term()) onVoteRequest(candidate, request);
    });
    heldRequests.clear();
    if (hurriedTries > 0) canvassIfIdle();
  }

  public void tick() {
    if (!hasLeader() && ++silentTicks >= patienceTicks) canvass();
    if (core.leader() == 0) return;
    watch.tick();
    judgeLeader();
    // To the millisecond, since the ticks of two followers lie up to a period apart.
    long leftMillis = leaderMillisLeft();
    if (leftMillis > 0 && leftMillis < group.settings.heartbeatMillis())
      group.after(leftMillis, this::judgeLeader);
  }

  public void onHeartbeat(Heartbeat heartbeat) {
    watch.onHeartbeat(heartbeat);
  }

  public void heardFromLeader() {
    if (deposing && watch.millisUntilFailing() <= 0) return;
    deposing = false;
    leaderlessTerms = 0;
    hurriedTries = 0;
    // The first tick of a silence comes at once, so it does not count.
    patienceTicks = group.electionTicks() + 1;
    silentTicks = 0;
    phase = Phase.IDLE;
  }

  public void termBegan() {
    standDown();
    deposing = false;
    leaderlessTerms++;
    hurriedTries = 0;
    drawPatience();
  }

  public void standDown() {
    phase = Phase.IDLE;
  }

  /** The leader's process is probably gone, so there is no point in waiting out the timeout. */
  public void leaderLinkLost() {
    replaceLeader(0);
    watch.linkLost();
    deposing = true;
  }

  /** For the log. */
  public String describe() {
    if (core.rollCall.isOpen())
      return "has just started or woken, and waits to hear from the other voters";
    if (!canLead())
      return "cannot stand (voter: %b, %s, installing a snapshot: %b)"
          .formatted(
              log.membership().isVoter(group.self),
              core.suspicion.trust(),
              core.puller.isInstalling());
    if (phase == Phase.IDLE) return "waits for another's campaign";
    return "has of the voters %s only %s in its %s"
        .formatted(log.membership().voters(), votes, phase);
  }

  private void judgeLeader() {
    if (core.leader() == 0 || core.leadership() != null) return;
    if (watch.millisUntilSilent() <= 0) {
      LOG.info("Group {} finds its leader, node {}, silent", group.id, core.leader());
      replaceLeader(group.settings.heartbeatMillis());
    } else if (!deposing && watch.millisUntilFailing() <= 0) {
      LOG.info("Group {} finds that its leader, node {}, gets nowhere", group.id, core.leader());
      deposing = true;
      core.succession.leaderGotNowhere();
      awaitTurn(group.settings.heartbeatMillis());
    }
  }

  private long leaderMillisLeft() {
    return Math.min(watch.millisUntilSilent(), watch.millisUntilFailing());
  }

  private void replaceLeader(long spreadMillis) {
    awaitTurn(spreadMillis);
    deposing = false;
    core.dropLeader();
  }

  /**
   * The followers take turns, the heir first, and so need no random wait.
   *
   * @param spreadMillis how far apart they may notice that the leader is gone
   */
  private void awaitTurn(long spreadMillis) {
    silentTicks = 0;
    var others = new ArrayList<>(log.membership().voters());
    others.remove(Integer.valueOf(core.leader()));
    if (!others.contains(group.self)) return;
    int first = Math.max(0, others.indexOf(core.succession.heir()));
    int rank = Math.floorMod(others.indexOf(group.self) - first, others.size());
    if (core.succession.declines()) rank += others.size();
    standsFirst = rank == 0 && core.succession.heir() == group.self;
    hurriedTries = HURRIED_TRIES;
    canvassAfter(GRACE_MILLIS + rank * (STAGGER_MILLIS + spreadMillis));
  }

  private void canvassAfter(long delayMillis) {
    long term = core.term();
    group.after(
        delayMillis,
        () -> {
          if (core.term() == term) canvassIfIdle();
        });
  }

  public void onTakeOver() {
    if (canLead() && !core.suspicion.isSuspect()) campaign();
  }

  public void onVoteRequest(int candidate, VoteRequest request) {
    if (core.rollCall.isOpen()) {
      heldRequests.put(candidate, request);
      return;
    }
    int comparison =
        request.lastTerm() != log.lastTerm()
            ? Long.compare(request.lastTerm(), log.lastTerm())
            : Long.compare(request.lastIndex(), log.lastIndex());
    // One that has lost data has no say. Its answer only shows that it has joined the election.
    boolean isBetter = comparison < 0 || (comparison == 0 && request.preliminary() && isHeir());
    if (isBetter && core.suspicion.trust() != Trust.LOST) {
      standInstead(request);
      return;
    }
    if (core.rollCall.knowsBetterThan(request.lastTerm(), request.lastIndex())) return;
    var vote = new Vote(core.term(), request.nonce(), core.suspicion.trust());
    if (request.preliminary()) {
      if (hasLiveLeader()) return;
      // Of two that ask each other at once, one gives way, or they would split the vote.
      if (phase == Phase.PRE_VOTE && (comparison > 0 || candidate < group.self)) standDown();
      group.sendUrgent(candidate, vote);
      return;
    }
    int earlier = core.hardStateLog.state().vote();
    if (earlier != 0 && earlier != candidate) return;
    core.hardStateLog.vote(core.term(), candidate);
    standDown();
    silentTicks = 0;
    group.whenSynced(() -> group.sendUrgent(candidate, vote));
  }

  public void onVote(int voter, Vote vote) {
    if (phase == Phase.IDLE || vote.nonce() != nonce) return;
    votes.put(voter, vote.trust());
    if (!hasWon()) return;
    if (phase == Phase.PRE_VOTE) {
      campaign();
    } else {
      // A copy can only have won with every voter, and then nobody has a better log.
      core.suspicion.clear(group.self);
      core.lead(log.membership());
    }
  }

  private boolean hasWon() {
    var membership = log.membership();
    if (!votes.containsKey(group.self)) return false;
    if (votes.keySet().containsAll(membership.voters())) {
      return membership.hasMajority(node -> votes.get(node) != Trust.LOST);
    }
    return !core.suspicion.isSuspect()
        && membership.hasMajority(node -> votes.get(node) == Trust.TRUSTED);
  }

  /** A candidate with less claim has shown that an election is wanted, and may not win it. */
  private void standInstead(VoteRequest request) {
    if (hasLiveLeader() || (leaderlessTerms > 0 && core.hardStateLog.state().vote() != 0)) return;
    // One that has passed its pre-vote may win without this voter, and is given time to. If this
    // one would rather not lead, the third has its turn too.
    if (request.preliminary()) canvass();
    else canvassAfter((core.succession.declines() ? 3L : 1L) * group.settings.heartbeatMillis());
  }

  /** A busy heir may miss its turn. It then keeps its place for a few tries, and no longer. */
  private boolean isHeir() {
    return standsFirst && hurriedTries > 0 && canLead() && !core.suspicion.isSuspect();
  }

  private boolean hasLeader() {
    return core.leader() != 0 && !deposing;
  }

  /** A voter agrees a little before it would ask, as the candidate may be that much ahead. */
  private boolean hasLiveLeader() {
    return core.leadership() != null
        || (hasLeader() && leaderMillisLeft() > group.settings.heartbeatMillis());
  }

  private boolean canLead() {
    return log.membership().isVoter(group.self)
        && core.suspicion.trust() != Trust.LOST
        && !core.rollCall.isOpen()
        && !core.rollCall.knowsBetterThan(log.lastTerm(), log.lastIndex())
        && !core.puller.isInstalling()
        && !group.isDiskStalled();
  }

  private void canvassIfIdle() {
    if (!hasLeader() && phase == Phase.IDLE) canvass();
  }

  private void canvass() {
    if (core.rollCall.isOpen()) return;
    silentTicks = 0;
    drawPatience();
    if (hurriedTries > 0) hurriedTries--;
    if (canLead()) onVote(group.self, ask(Phase.PRE_VOTE));
  }

  private void campaign() {
    core.enterTerm(core.term() + 1, group.self);
    silentTicks = 0;
    var own = ask(Phase.VOTE);
    group.whenSynced(() -> onVote(group.self, own));
  }

  /** Asks the other voters, and returns this replica's own vote. */
  private Vote ask(Phase next) {
    // A repeated pre-vote keeps its nonce, so that answers count however slow the network is.
    if (phase != next) nonce = Group.randomId(group.loop);
    phase = next;
    votes.clear();
    var request =
        new VoteRequest(
            core.term(), next == Phase.PRE_VOTE, nonce, log.lastIndex(), log.lastTerm());
    for (int voter : log.membership().voters()) {
      if (voter != group.self) group.sendUrgent(voter, request);
    }
    return new Vote(core.term(), nonce, core.suspicion.trust());
  }

  private void drawPatience() {
    var random = group.loop.random();
    if (hurriedTries > 0) {
      patienceTicks = random.nextInt(1, 3);
    } else {
      // The first tick of a silence comes at once, so it does not count.
      patienceTicks = random.nextInt(group.electionTicks(), group.longestElectionTicks()) + 1;
      patienceTicks <<= Math.clamp(leaderlessTerms - 1L, 0, MAX_BACKOFF_SHIFT);
    }
  }
}
