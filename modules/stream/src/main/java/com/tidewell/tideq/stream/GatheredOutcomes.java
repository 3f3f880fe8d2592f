package com.tidewell.tideq.stream;

import com.tidewell.tideq.raft.Proposal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Collects the outcomes of rare writes, which may allocate, and hands them on together. */
final class GatheredOutcomes implements PendingWrite {
  private final int count;
  private final List<StreamOutcome> outcomes = new ArrayList<>();
  private final Consumer<List<StreamOutcome>> done;

  GatheredOutcomes(int count, Consumer<List<StreamOutcome>> done) {
    this.count = count;
    this.done = done;
  }

  @Override
  public void stored(long sequence, boolean duplicate) {
    add(new StreamOutcome.Done(sequence, duplicate));
  }

  @Override
  public void notStored(StreamOutcome why) {
    add(why);
  }

  @Override
  public void failed(Proposal.Failure failure) {
    while (outcomes.size() < count) add(new StreamOutcome.Failed(failure));
  }

  private void add(StreamOutcome outcome) {
    outcomes.add(outcome);
    if (outcomes.size() == count) done.accept(outcomes);
  }
}
