package com.tidewell.tideq.cluster.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Message.State;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** A queue as a plain list, and the rules of what it may deliver. It never asks the cluster. */
final class ModelQueue {
  static final int MAX_RECEIVES = 2;

  enum Kind {
    STANDARD,
    FAIR,
    FIFO
  }

  final String name;
  final Kind kind;

  /** Null if it has no dead-letter queue. */
  final ModelQueue deadLetters;

  /** The live messages, in the order of their arrival. */
  final List<Job> jobs = new ArrayList<>();

  long arrivals;

  /** Where a running move task may take a visible message, or null. */
  Function<Job, ModelQueue> taskTarget = _ -> null;

  long movedByTask;

  ModelQueue(String name, Kind kind, ModelQueue deadLetters) {
    this.name = name;
    this.kind = kind;
    this.deadLetters = deadLetters;
  }

  boolean isFifo() {
    return kind == Kind.FIFO;
  }

  void add(Job job) {
    jobs.add(job);
    arrivals++;
  }

  List<Job> where(Predicate<Job> test) {
    return jobs.stream().filter(test).toList();
  }

  long count(State state) {
    return where(job -> job.state == state).size();
  }

  /** Those that must be delivered or gone before that one is. */
  List<Job> aheadOf(Job job) {
    if (!isFifo()) return List.of();
    return jobs.subList(0, jobs.indexOf(job)).stream()
        .filter(each -> each.group == job.group)
        .toList();
  }

  /** Those that a receive could begin with. */
  List<Job> free() {
    var groups = new HashSet<Long>();
    return where(job -> (!isFifo() || groups.add(job.group)) && job.isVisible());
  }

  boolean isExhausted(Job job) {
    return deadLetters != null && job.receives >= MAX_RECEIVES;
  }

  /** The cluster chooses when a dead letter or a task's message moves. This fails if it may not. */
  void noteMoved(Job job) {
    var target = taskTarget.apply(job);
    assertThat(job.isVisible() && (target != null || isExhausted(job)))
        .as("%s may leave %s, or be passed in it", job, name)
        .isTrue();
    assertThat(aheadOf(job)).as("those in %s that %s has moved past", name, job).isEmpty();
    jobs.remove(job);
    if (target == null) {
      deadLetters.add(job.asDeadLetterOf(this));
    } else {
      target.add(job.asRedriven());
      movedByTask++;
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
