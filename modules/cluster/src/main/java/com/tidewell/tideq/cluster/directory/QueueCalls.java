package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Directory.Deletion;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.retry.ChangeAttempt;
import com.tidewell.tideq.cluster.retry.FormerQueue;
import com.tidewell.tideq.cluster.retry.NoteRow;
import com.tidewell.tideq.cluster.retry.RecentCalls;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Takes clients' changes of queues on one loop: each is an {@link ChangeAttempt}, and waits its
 * turn.
 */
final class QueueCalls {
  private final QueueChanges changes;
  private final ChangeSteps steps;
  private final RecentCalls recent;
  private final RecentCalls creations;

  QueueCalls(Loop loop, Catalog catalog, QueueChanges changes, ChangeSteps steps) {
    this.steps = steps;
    this.changes = changes;
    recent = new RecentCalls(loop, catalog);
    creations = RecentCalls.ofCreations(loop, catalog);
  }

  void create(
      Job<Queue> job,
      QueueName name,
      QueueSettings settings,
      Consumer<QueueSettings> checkExisting,
      @Nullable CallStamp call) {
    run(
        job,
        creations,
        name,
        call,
        (turn, attempt) -> changes.create(turn, name, settings, checkExisting, attempt));
  }

  void update(
      Job<Queue> job,
      QueueName name,
      UnaryOperator<QueueSettings> change,
      @Nullable CallStamp call) {
    run(job, recent, name, call, (turn, attempt) -> changes.update(turn, name, change, attempt));
  }

  void delete(Job<Boolean> job, QueueName name, @Nullable CallStamp call) {
    run(job, recent, name, call, (turn, attempt) -> changes.delete(turn, name, attempt));
  }

  @Nullable Deletion lastDeletion(QueueName name) {
    return recent.lastDeletion(name);
  }

  boolean wasDeletedWithin(QueueName name, long seconds) {
    return recent.wasDeletedWithin(name, seconds);
  }

  boolean keepsNamesFree() {
    return recent.keepsNamesFree();
  }

  List<FormerQueue> possibleFormerQueues(QueueName name) {
    return recent.possibleFormerQueues(name);
  }

  List<NoteRow.Note> youngDeletions(QueueName name) {
    return recent.youngDeletions(name);
  }

  List<FormerQueue> formerQueues(QueueName name) {
    return recent.formerQueues(name);
  }

  boolean mayHaveForgottenFormer(QueueName name) {
    return recent.mayHaveForgottenFormer(name);
  }

  private <T> void run(
      Job<T> job,
      RecentCalls notes,
      QueueName name,
      @Nullable CallStamp call,
      BiConsumer<Job<T>, ChangeAttempt> change) {
    notes.attempt(
        job,
        name.account(),
        call,
        (part, attempt) -> steps.inTurn(part, name, turn -> change.accept(turn, attempt)));
  }
}
