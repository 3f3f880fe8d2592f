package com.tidewell.tideq.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A waiter for rare commands, which gathers one outcome for each. */
public final class Outcomes<R> implements Waiter {
  private final int count;
  private final List<Proposal<R>> outcomes = new ArrayList<>();
  private final Consumer<List<Proposal<R>>> done;

  public Outcomes(int count, Consumer<List<Proposal<R>>> done) {
    this.count = count;
    this.done = done;
  }

  public static <R> Outcomes<R> ofOne(Consumer<Proposal<R>> done) {
    return new Outcomes<>(1, outcomes -> done.accept(outcomes.getFirst()));
  }

  /** For the state machine to call. */
  public void applied(R result) {
    outcomes.add(new Proposal.Applied<>(result));
    if (outcomes.size() == count) done.accept(outcomes);
  }

  @Override
  public void failed(Proposal.Failure failure) {
    while (outcomes.size() < count) outcomes.add(new Proposal.Failed<>(failure));
    done.accept(outcomes);
  }
}
