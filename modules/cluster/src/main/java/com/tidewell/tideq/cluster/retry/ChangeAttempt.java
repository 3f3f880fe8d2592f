package com.tidewell.tideq.cluster.retry;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.Edit;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a client's call that changes the catalog. Once it has been answered, no other
 * attempt at that call has an effect.
 *
 * <p>Its change is written in one step with a note of the call, and an answer that changes nothing
 * waits for a note too. Another attempt either sees that note, and does not write, or writes the
 * same row, and conflicts. With no room for a note it neither changes anything nor ends its call.
 *
 * <p>Under a doubtful ID, a retry and another process's equal call look the same. To make the
 * change again could undo a newer one, and to skip it could fail a new call in silence. So such an
 * attempt succeeds if things are as it asks, and is refused otherwise.
 */
public final class ChangeAttempt {
  private final Catalog catalog;
  private final RecentCalls recent;
  private final @Nullable CallStamp call;

  /** Whose share must have room. An operator's call does not wait for that of its tenant. */
  private final long asker;

  private long account;

  /** Whether a note is known to stop the other attempts. */
  private boolean noted;

  private boolean isMadeAnew;
  private final Set<Long> facts = new TreeSet<>();

  private BiConsumer<Job<?>, Runnable> undo = (_, next) -> next.run();

  ChangeAttempt(Catalog catalog, RecentCalls recent, long account, @Nullable CallStamp call) {
    this.catalog = catalog;
    this.recent = recent;
    this.account = account;
    asker = account;
    this.call = call;
  }

  <T> void run(Job<T> job, BiConsumer<Job<T>, ChangeAttempt> change) {
    change.accept(
        job.part(
            result -> answer(job, null, () -> job.succeed(result)),
            failure -> {
              Runnable fail = () -> job.fail(failure);
              if (isFinal(failure)) undo.accept(job, () -> answer(job, failure, fail));
              else if (leavesNoNote(failure)) undo.accept(job, fail);
              else fail.run();
            }),
        this);
  }

  /** Whether this attempt, or one that is surely of the same call, has succeeded. */
  public boolean hasSucceeded() {
    var note = recent.find(call);
    return note != null && note.found();
  }

  /** As {@link Catalog#write}, with the note. An attempt that {@link #isLate} is refused. */
  public void write(Job<?> job, long asOf, List<Edit> edits, LongConsumer next) {
    write(job, asOf, edits, null, next);
  }

  public void write(
      Job<?> job, long asOf, List<Edit> edits, @Nullable Queue deleted, LongConsumer next) {
    if (!checkMayWrite(job)) return;
    var all = new ArrayList<>(edits);
    all.addAll(recent.note(account, call, true, deleted, facts));
    catalog.write(
        job,
        asOf,
        all,
        revision -> {
          noted |= revision != 0;
          next.accept(revision);
        });
  }

  /** Writes a harmless step towards its change, with no note. It goes on whatever the outcome. */
  public void prepare(Job<?> job, long asOf, Edit edit, Runnable next) {
    if (checkMayWrite(job)) catalog.write(job, asOf, List.of(edit), _ -> next.run());
  }

  /** Refuses the job if it may not. */
  private boolean checkMayWrite(Job<?> job) {
    if (isLate()) job.refuse(Refusal.OVERTAKEN);
    else if (call != null && !recent.hasRoomFor(asker, call)) job.refuse(Refusal.TOO_MANY_CHANGES);
    else return true;
    return false;
  }

  /** Sets what takes back its {@linkplain #prepare steps}, before a refusal that ends its call. */
  public void beforeRefusal(BiConsumer<Job<?>, Runnable> takeBack) {
    undo = takeBack;
  }

  /** Whether it may no longer change anything. */
  public boolean isLate() {
    return call != null
        && (recent.find(call) != null || recent.isOvertaken(call) || mayHaveSucceeded());
  }

  /** Whether it may repeat an attempt that has succeeded, under an ID that cannot prove it. */
  public boolean mayHaveSucceeded() {
    return !isMadeAnew && recent.mayHaveSucceeded(call);
  }

  /** Whether any attempt under its call's ID has succeeded, however long ago it was signed. */
  public boolean hasEverSucceeded() {
    return call != null && recent.hasEverSucceeded(call);
  }

  /** Has its write leave a further note, under a hash of something that a note has no room for. */
  public void record(long fact) {
    facts.add(fact);
  }

  /** For a call that adds a key. No secret is given twice, so its retry must add another. */
  public void makeAnew() {
    isMadeAnew = true;
  }

  public @Nullable CallStamp call() {
    return call;
  }

  /** For an operator's call, once its tenant is known. */
  public void concerns(long tenantAccount) {
    account = tenantAccount;
  }

  /** For an answer that rests on a note which locks the call out. Another would prolong that. */
  public void needsNoNote() {
    noted = true;
  }

  private void answer(Job<?> job, @Nullable RuntimeException refusal, Runnable answer) {
    long asOf = catalog.revision();
    boolean succeeds = refusal == null;
    if (refusal != null && (hasSucceeded() || mayHaveSucceeded())) {
      // A refusal would say that the call has done nothing.
      job.fail(RefusedException.withholding(refusal));
    } else if (call == null
        || noted
        || recent.find(call) != null
        || recent.hasEqual(call, succeeds)) {
      answer.run();
    } else if (!recent.hasRoomFor(asker, call)) {
      job.refuse(Refusal.TOO_MANY_CHANGES);
    } else {
      Job<Boolean> noting = job.part(_ -> answer(job, refusal, answer), job::fail);
      catalog.write(
          noting,
          asOf,
          recent.note(account, call, succeeds, null, List.of()),
          revision -> {
            noted = revision != 0;
            noting.succeed(true);
          });
    }
  }

  private static boolean leavesNoNote(RuntimeException failure) {
    return failure instanceof RefusedException refused
        && (refused.refusal() == Refusal.MAY_BE_RETRY
            || refused.refusal() == Refusal.TOO_MANY_CHANGES);
  }

  /** The other refusals invite a retry, or rest on a note. */
  private static boolean isFinal(RuntimeException failure) {
    if (!(failure instanceof RefusedException refused)) return true;
    return switch (refused.refusal()) {
      case NO_SUCH_QUEUE, NO_SUCH_TENANT, TENANT_EXISTS, TOO_MANY_QUEUES, CATALOG_FULL -> true;
      default -> false;
    };
  }
}
