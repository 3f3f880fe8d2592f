package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.storage.GroupStorage;

/** The current {@link HardState}. Changes are appended at once; callers wait for the sync. */
final class Promises {
  private final GroupStorage storage;
  private final LogClock clock;
  private HardState state;

  // Copies of what each message needs, which spare it a cache miss.
  private long term;
  private Doubts cleared;

  Promises(GroupStorage storage, LogClock clock, HardState initial) {
    this.storage = storage;
    this.clock = clock;
    restore(initial);
  }

  HardState state() {
    return state;
  }

  long term() {
    return term;
  }

  Doubts cleared() {
    return cleared;
  }

  void restore(HardState saved) {
    state = saved;
    term = saved.term();
    cleared = saved.cleared();
  }

  void vote(long term, int candidate) {
    Invariant.check(term >= term(), "the term would fall from %d to %d", term(), term);
    save(term, candidate, state.cleared());
  }

  /**
   * Whoever this replica voted for in this term and forgot, it now counts as a vote for this one.
   */
  void clear(Doubts doubts, int leader) {
    save(term(), leader, doubts);
  }

  void saveTime() {
    save(term(), state.vote(), state.cleared());
  }

  private void save(long term, int vote, Doubts cleared) {
    restore(new HardState(term, vote, cleared, clock.reading()));
    state.appendTo(storage);
  }
}
