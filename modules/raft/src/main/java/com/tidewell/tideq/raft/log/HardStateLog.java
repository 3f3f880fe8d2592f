package com.tidewell.tideq.raft.log;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.raft.recovery.Doubts;
import com.tidewell.tideq.storage.GroupStorage;

/** The current {@link HardState}. Changes are appended at once; callers wait for the sync. */
public final class HardStateLog {
  private final GroupStorage storage;
  private final LogClock clock;
  private HardState state;

  // Copies of what each message needs, which spare it a cache miss.
  private long term;
  private Doubts cleared;

  public HardStateLog(GroupStorage storage, LogClock clock, HardState initial) {
    this.storage = storage;
    this.clock = clock;
    restore(initial);
  }

  public HardState state() {
    return state;
  }

  public long term() {
    return term;
  }

  public Doubts cleared() {
    return cleared;
  }

  public void restore(HardState saved) {
    state = saved;
    term = saved.term();
    cleared = saved.cleared();
  }

  public void vote(long term, int candidate) {
    Invariant.check(term >= term(), "the term would fall from %d to %d", term(), term);
    Invariant.check(
        term > term() || state.vote() == 0 || state.vote() == candidate,
        "a second vote in term %d, for node %d",
        term,
        candidate);
    save(term, candidate, state.cleared());
  }

  /**
   * Whoever this replica voted for in this term and forgot, it now counts as a vote for this one.
   */
  public void clear(Doubts doubts, int leader) {
    save(term(), leader, doubts);
  }

  public void saveTime() {
    save(term(), state.vote(), state.cleared());
  }

  private void save(long term, int vote, Doubts cleared) {
    restore(new HardState(term, vote, cleared, clock.reading()));
    state.appendTo(storage);
  }
}
