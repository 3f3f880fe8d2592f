package com.tidewell.tideq.raft;

import com.tidewell.tideq.raft.Message.Hail;
import com.tidewell.tideq.raft.Message.Present;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Holds back a replica's votes and acknowledgements after its start, until every other voter has
 * answered it or is absent. Only they can tell it that its disk went back in time, which their
 * greetings do, or that a loss was accepted without it, which their terms do.
 */
final class RollCall {
  /** A voter that is silent for this long is absent. A new link takes some five round trips. */
  static final long PATIENCE_MILLIS = 5_000;

  private final Core<?> core;
  private final Group group;
  private final Set<Integer> settled = new HashSet<>();

  /**
   * The answers of voters whose logs reach the term that this replica led before its start. A
   * leader commits on the strength of syncs of which no peer has been told, so no witness could
   * show that it has lost those.
   */
  private final Map<Integer, Present> holders = new TreeMap<>();

  private long ledTerm;
  private int ticksLeft;
  private boolean open;

  RollCall(Core<?> core) {
    this.core = core;
    group = core.group;
  }

  /** Call it once the log is recovered. A suspect waits for every voter anyway. */
  void begin() {
    if (core.suspicion.isSuspect()) return;
    open = true;
    ticksLeft = group.ticks(PATIENCE_MILLIS);
    if (core.promises.state().vote() == group.self) ledTerm = core.term();
    group.after(0, this::hail);
  }

  boolean isOpen() {
    return open;
  }

  /** Whether a log lacks entries that this replica may have committed, and a live voter holds. */
  boolean knowsBetterThan(long lastTerm, long lastIndex) {
    return lastTerm <= ledTerm
        && holders.values().stream()
            .anyMatch(held -> lastTerm < held.lastTerm() || lastIndex < held.lastIndex());
  }

  void onHail(int node) {
    var log = core.log;
    var trust = core.suspicion.trust();
    group.sendUrgent(
        node,
        new Present(core.term(), log.lastTerm(), log.lastIndex(), trust, core.clock.reading()));
  }

  void onPresent(int node, Present present) {
    if (!open) return;
    // The time that this replica saved may be a minute old, and it may be the next to lead.
    core.clock.heard(present.time().term(), present.time().millis(), core.log);
    if (ledTerm != 0 && present.lastTerm() >= ledTerm && present.trust() != Trust.LOST)
      holders.put(node, present);
    settle(node);
  }

  void linkLost(int node) {
    holders.remove(node);
    if (open) settle(node);
  }

  void tick() {
    if (ticksLeft == 0) return;
    if (--ticksLeft > 0) {
      hail();
      return;
    }
    holders.clear();
    if (open) close();
  }

  private void hail() {
    if (!open) return;
    for (int voter : core.log.membership().voters()) {
      if (isAwaited(voter)) group.sendUrgent(voter, new Hail(core.term()));
    }
    settle(group.self);
  }

  private void settle(int node) {
    settled.add(node);
    if (core.log.membership().voters().stream().noneMatch(this::isAwaited)) close();
  }

  private boolean isAwaited(int voter) {
    return voter != group.self && !settled.contains(voter);
  }

  private void close() {
    open = false;
    core.suspicion.refresh();
    core.following.acknowledge();
    core.election.afterRollCall();
  }
}
