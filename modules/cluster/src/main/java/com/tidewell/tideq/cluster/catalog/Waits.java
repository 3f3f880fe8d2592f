package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.cluster.rpc.Lobby;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * The jobs that wait for the catalog: for a barrier, for their write, or for the copy. It belongs
 * to the home loop.
 */
final class Waits {
  private static final long ANSWER_MILLIS = 1_500;

  /** Beyond every revision, and yet not that of a waiter which needs a barrier. */
  private static final long UNREACHED = Long.MAX_VALUE - 1;

  /** A job that goes on when the copy has reached a revision, or sooner if it shows enough. */
  private static final class Waiter {
    final Job<?> job;
    final BooleanSupplier enough;
    final Consumer<Boolean> next;
    long revision = Long.MAX_VALUE;

    Waiter(Job<?> job, BooleanSupplier enough, Consumer<Boolean> next) {
      this.job = job;
      this.enough = enough;
      this.next = next;
    }
  }

  private final Loop home;
  private final Contact contact;
  private final Supplier<Feed> feed;
  private final Deadlines deadlines;
  private final Lobby lobby;
  private final List<Waiter> waiters = new ArrayList<>();
  private boolean barrierOpen;
  private long wantedRevision;

  Waits(Loop home, Contact contact, Supplier<Feed> feed, long stalledBytes) {
    this.home = home;
    this.contact = contact;
    this.feed = feed;
    deadlines = new Deadlines(home);
    lobby = new Lobby(home, stalledBytes);
  }

  /** The highest that a job has waited for. */
  long wantedRevision() {
    return wantedRevision;
  }

  /** See {@link Catalog#syncUnless}. */
  void syncUnless(Job<?> job, BooleanSupplier enough, Consumer<Boolean> next) {
    if (enough.getAsBoolean()) {
      job.resume(() -> next.accept(false));
      return;
    }
    if (!lobby.admit(job)) return;
    afterBarrier(new Waiter(job, enough, next));
  }

  /** See {@link Catalog#await}. */
  void await(Job<?> job, BooleanSupplier enough, Runnable next) {
    if (enough.getAsBoolean()) {
      job.resume(next);
    } else if (lobby.admit(job)) {
      var waiter = new Waiter(job, enough, _ -> next.run());
      waiter.revision = UNREACHED;
      waiters.add(waiter);
    }
  }

  /** Refuses the job, and returns false, if too many wait for a catalog that does not answer. */
  boolean admit(Job<?> job) {
    return lobby.admit(job);
  }

  /** See {@link Catalog#write}. The change is given its deadline. */
  void submit(Job<?> job, Function<LogTime, Question.Change> change, LongConsumer next) {
    new Submission(job, change, next).begin();
  }

  private void afterBarrier(Waiter waiter) {
    waiters.add(waiter);
    if (!barrierOpen) barrier();
  }

  /** One barrier at a time serves all who were waiting when it was sent. */
  private void barrier() {
    waiters.removeIf(waiter -> waiter.job.isOver());
    var batch = waiters.stream().filter(waiter -> waiter.revision == Long.MAX_VALUE).toList();
    barrierOpen = !batch.isEmpty();
    if (!barrierOpen) return;
    contact.ask(
        new Question.Barrier(),
        ANSWER_MILLIS,
        answer -> {
          var timed = (Answer.Timed) answer;
          deadlines.hear(timed.time());
          awaitRevision(batch, timed.confirmed().revision());
          barrier();
        },
        this::barrier);
  }

  /** Sends copies of one change until one is answered. */
  private final class Submission {
    private final Job<?> job;
    private final Function<LogTime, Question.Change> change;
    private final LongConsumer next;

    /** Whether a copy has gone unanswered. */
    private boolean repeated;

    Submission(Job<?> job, Function<LogTime, Question.Change> change, LongConsumer next) {
      this.job = job;
      this.change = change;
      this.next = next;
    }

    void begin() {
      if (deadlines.suit(job)) send();
      else afterBarrier(new Waiter(job, () -> false, _ -> home.execute(this::send)));
    }

    private void send() {
      // Whatever the write is based on came with the time, so it is checked only now.
      if (!job.checkInTime() || !lobby.admit(job)) return;
      contact.ask(
          change.apply(deadlines.of(job)),
          ANSWER_MILLIS,
          answer -> {
            if (answer instanceof Answer.Timed(var outcome, var time)) take(outcome, time);
            else beginAgain();
          },
          () -> {
            repeated = true;
            beginAgain();
          });
    }

    private void beginAgain() {
      deadlines.doubt();
      begin();
    }

    private void take(Answer.Confirmed outcome, LogTime time) {
      deadlines.hear(time);
      if (repeated && !outcome.neverTakesEffect()) job.markInDoubt();
      var waiter =
          new Waiter(
              job,
              () -> false,
              _ -> {
                if (outcome.overBudget()) job.refuse(Refusal.CATALOG_FULL);
                else next.accept(outcome.written() ? outcome.revision() : 0);
              });
      waiters.add(waiter);
      awaitRevision(List.of(waiter), outcome.revision());
    }
  }

  private void awaitRevision(List<Waiter> batch, long revision) {
    batch.forEach(waiter -> waiter.revision = revision);
    wantedRevision = Math.max(wantedRevision, revision);
    if (feed.get().revision() >= revision) {
      wake();
    } else {
      feed.get().hurry();
    }
  }

  /** Call it when the copy has changed. */
  void wake() {
    long revision = feed.get().revision();
    waiters.removeIf(waiter -> {
      boolean current = waiter.revision <= revision;
      if (!current && !waiter.enough.getAsBoolean()) return waiter.job.isOver();
      if (current) lobby.answered();
      lobby.leave(waiter.job);
      waiter.job.resume(() -> waiter.next.accept(current));
      return true;
    });
  }
}
