package com.tidewell.tideq.raft.election;

import com.tidewell.tideq.raft.health.Delays;
import com.tidewell.tideq.raft.health.Ticker;
import com.tidewell.tideq.raft.message.Message.Heartbeat;
import com.tidewell.tideq.raft.message.Message.Vitals;
import com.tidewell.tideq.raft.replica.Core;
import com.tidewell.tideq.raft.replica.Group;
import java.util.Map;
import java.util.TreeMap;

/**
 * Who is fit to lead, for whoever steers a replica's lead. Followers tell their leader of their
 * nodes' delays, and whether they decline. A punctual and willing one says nothing.
 */
public final class Succession {
  /** From worst to best. */
  public enum Fitness {
    /** It is no voter, is silent, suspect or full, or lacks what was committed two ticks ago. */
    BEHIND,
    /** It could take over at once, but declines, is slower than this node, or has just failed. */
    RELUCTANT,
    FIT
  }

  /** The message that withdraws a report may be lost. */
  private static final int REPORT_TICKS = 20;

  /** For so long a leader that got nowhere is not given the lead back. */
  private static final long FAILED_MILLIS = 5_000;

  private record Report(Vitals vitals, long tick) {}

  private final Core<?> core;
  private final Group group;
  private final Ticker ticker;
  private final Map<Integer, Report> reports = new TreeMap<>();
  private long ticks;
  private boolean declines;
  private int heir;
  private int failed;
  private long failedUntilMillis;
  private long reportedTerm;
  private boolean reportStands;
  private long toldCommit;
  private long commitAtLastTick;
  private long recentCommit;

  public Succession(Core<?> core) {
    this.core = core;
    group = core.group;
    ticker = group.node.ticker(group.loop);
  }

  /** Whether this replica would rather not lead. It still does if a group needs it to. */
  public void decline(boolean declines) {
    if (this.declines == declines) return;
    this.declines = declines;
    report();
  }

  /**
   * Names those that should lead.
   *
   * @param preferred the node that usually leads. If it lags, this group catches it up before
   *     others do.
   * @param heir the one that stands first if the present leader fails
   */
  public void expect(int preferred, int heir) {
    group.preferredLeader = preferred;
    this.heir = heir;
  }

  int heir() {
    return heir;
  }

  /** One whose entries do not leave is a perfect follower, so nothing else tells against it. */
  void leaderGotNowhere() {
    failed = core.leader();
    failedUntilMillis = group.loop.nowMillis() + FAILED_MILLIS;
  }

  /** Whether this follower lacks what its leader had committed two ticks ago. */
  public boolean isBehind() {
    return core.leadership() == null && core.log.appliedIndex() < recentCommit;
  }

  /** Whether this replica leads, and that voter or learner is sound and close behind. */
  private boolean keepsUp(int node) {
    var leadership = core.leadership();
    return leadership != null && leadership.reconfiguration.hasCaughtUp(node);
  }

  /** Only a leader can tell. To any other replica, all are behind. */
  public Fitness fitness(int node) {
    var leadership = core.leadership();
    if (leadership == null || !leadership.transfer.accepts(node) || !keepsUp(node))
      return Fitness.BEHIND;
    boolean reluctant =
        hasDeclined(node)
            || (node == failed && group.loop.nowMillis() < failedUntilMillis)
            || isSlower(node);
    return reluctant ? Fitness.RELUCTANT : Fitness.FIT;
  }

  /** Late loops cost a call less than this node's line does, if it is swamped. */
  private boolean isSlower(int node) {
    return group.node.latencyProbes().crowding().isRelievedBy(node)
        ? delays(node).isAboveButForItsLoops(ticker.nodeDelays())
        : delays(node).isAbove(ticker.nodeDelays());
  }

  /** Whether this replica leads, and that member is silent or suspect, or declines. */
  public boolean isAbsent(int node) {
    var leadership = core.leadership();
    if (leadership == null) return false;
    return !leadership.transfer.accepts(node) || hasDeclined(node);
  }

  private boolean hasDeclined(int node) {
    var report = reports.get(node);
    return report != null && report.vitals.declines();
  }

  public boolean isFarSlower(int node) {
    return delays(node).isFarAbove(ticker.nodeDelays());
  }

  /** How long that node would wait for a vote, or 0 if no probe has told. */
  public long roundTripMillis(int node) {
    return delays(node).link().lowMicros() / 1000;
  }

  /** For the log: this node's delays, and those of each member that has reported any. */
  public String describeDelays() {
    var text = new StringBuilder("here ").append(ticker.nodeDelays());
    for (int node : reports.keySet()) text.append("; on node %d %s".formatted(node, delays(node)));
    return text.toString();
  }

  public boolean declines() {
    return declines;
  }

  public void onHeartbeat(Heartbeat heartbeat) {
    toldCommit = heartbeat.commit();
    if (heartbeat.term() != reportedTerm) report();
  }

  public void onVitals(int node, Vitals vitals) {
    reports.put(node, new Report(vitals, ticks));
  }

  public void tick() {
    ticks++;
    if (!reports.isEmpty())
      reports
          .values()
          .removeIf(each -> each.tick < ticks - REPORT_TICKS || each.vitals.term() != core.term());
    if (core.leadership() != null) toldCommit = 0;
    recentCommit = commitAtLastTick;
    commitAtLastTick = toldCommit;
    report();
  }

  private Delays delays(int node) {
    var report = reports.get(node);
    var reported = report == null ? Delays.NONE : report.vitals.delays();
    return reported.withLink(group.node.latencyProbes().linkOf(node));
  }

  private void report() {
    int leader = core.leader();
    if (leader == 0 || leader == group.self) return;
    reportedTerm = core.term();
    // A rebuild fills the node's disk or link, and a lead's calls would queue behind it.
    boolean reluctant = declines || group.node.isBeingRebuilt(group.loop.nowMillis());
    boolean hasNews = reluctant || ticker.nodeDelays().isLate();
    if (hasNews || reportStands)
      group.sendUrgent(leader, new Vitals(core.term(), reluctant, ticker.nodeDelays()));
    reportStands = hasNews;
  }
}
