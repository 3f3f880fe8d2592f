package com.tidewell.tideq.queue.task;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Redrive.Status;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.task.MoveTask.Share;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link MoveTask} on the leader of its queue's first part. It drains the parts in turn,
 * and comes back to any that is silent or held up.
 *
 * <p>A step is <i>opened</i> by a write to the task, sent until the part has <i>spent</i> it, and
 * then closed by another write. A part spends each number once, in the write that begins its moves.
 *
 * <p>Invariant: moves begin only under a step that the task's record has as open. So a new leader
 * just goes on, and cancelling is opening no more. Suppose that a deposed leader's step is held up
 * until the task has been cancelled: the cancellation had the part spend that number on nothing.
 */
final class TaskDriver {
  private static final long LONGEST_NAP_MILLIS = 1_000;

  /** What this leader knows of one share's part. */
  private static final class Contact {
    final int index;
    final TaskPatience patience = new TaskPatience();
    boolean isBusy;
    long dueMillis = Long.MIN_VALUE;

    /** Until it does it gets no step, which would hold up the other parts and a cancellation. */
    boolean answers;

    Contact(int index) {
      this.index = index;
    }
  }

  private final Shard shard;
  private final Loop loop;
  private final long subject;
  private final long id;
  private final Runnable ended;
  private final TaskPace pace;
  private final List<Contact> contacts;

  /** The one whose batch is under way. */
  private @Nullable Contact inTurn;

  private Loop.Timer timer;
  private Status noticed;
  private boolean isOver;

  /** Calls {@code ended} once the task is over, or this replica no longer leads. */
  TaskDriver(Shard shard, long subject, MoveTask task, Runnable ended) {
    this.shard = shard;
    this.subject = subject;
    this.ended = ended;
    loop = shard.stores().loop();
    id = task.id();
    noticed = task.status();
    pace = new TaskPace(task.perSecond(), 1, loop.nowMillis());
    contacts = IntStream.range(0, task.shares().size()).mapToObj(Contact::new).toList();
    timer = loop.schedule(0, this::advance);
  }

  void notice(Status status) {
    if (status == noticed) return;
    noticed = status;
    advanceAfter(0);
  }

  private void advanceAfter(long delayMillis) {
    timer.cancel();
    if (!isOver) timer = loop.schedule(delayMillis, this::advance);
  }

  private void advance() {
    var task = task();
    if (task == null) {
      isOver = true;
      ended.run();
    } else if (shard.missesALoss()) {
      advanceAfter(TaskPatience.HELD_UP_MILLIS);
    } else if (task.status() == Status.RUNNING && predatesALoss()) {
      write(
          tasks -> tasks.changing(id, MoveTask::cancelled),
          _ -> advanceAfter(TaskPatience.BRIEF_MILLIS));
    } else {
      callThoseDue(task);
    }
  }

  private void callThoseDue(MoveTask task) {
    long nowMillis = loop.nowMillis();
    long wakeMillis = nowMillis + LONGEST_NAP_MILLIS;
    Contact next = null;
    for (var contact : contacts) {
      var share = task.shares().get(contact.index);
      boolean getsBatch = task.status() == Status.RUNNING && contact.answers;
      if (contact.isBusy || !task.awaits(share) || (getsBatch && inTurn != null)) continue;
      long dueMillis =
          getsBatch ? Math.max(contact.dueMillis, pace.dueMillis()) : contact.dueMillis;
      if (dueMillis > nowMillis) wakeMillis = Math.min(wakeMillis, dueMillis);
      else if (!getsBatch) send(task, contact, 0);
      else if (next == null || contact.dueMillis < next.dueMillis) next = contact;
    }
    advanceAfter(wakeMillis - nowMillis);
    if (next != null) giveTurn(task, next);
  }

  private void giveTurn(MoveTask task, Contact contact) {
    inTurn = contact;
    contact.isBusy = true;
    int max = pace.takeAllowance(loop.nowMillis());
    var share = task.shares().get(contact.index);
    if (share.openStep() != 0) {
      send(task, contact, max);
      return;
    }
    write(
        tasks -> tasks.withStepOpened(id, share),
        sure -> {
          var now = sure ? task() : null;
          if (now == null) release(contact, TaskPatience.BRIEF_MILLIS);
          else send(now, contact, now.status() == Status.RUNNING ? max : 0);
        });
  }

  /** With a {@code max} of 0 the part only spends any open step, and reports. */
  private void send(MoveTask task, Contact contact, int max) {
    var share = task.shares().get(contact.index);
    contact.isBusy = true;
    shard
        .courier()
        .call(
            share.part(),
            new Call.MoveStep(
                id,
                share.openStep(),
                task.destination(),
                share.through(),
                share.toMove(),
                max,
                share.hidden()),
            reply -> {
              if (reply instanceof Reply.Stepped answer) heard(contact, share, answer, max);
              else if (reply.equals(new Reply.Refused(Refusal.STALE_ROUTE)))
                save(contact, share, share.abandoned(), 0);
              else missed(task, contact);
            });
  }

  private void heard(Contact contact, Share share, Reply.Stepped answer, int max) {
    long begun = answer.moved() + answer.moving() - share.moved() - share.moving();
    if (begun > 0) pace.spent((double) begun);
    boolean isIdle = contact.answers && (begun <= 0 || max == 0);
    contact.answers = true;
    var next = share.after(answer, contact.patience.statusAfter(answer.outcome()));
    save(contact, share, next, isIdle ? TaskPatience.pauseMillis(answer.outcome()) : 0);
  }

  private void missed(MoveTask task, Contact contact) {
    int silent = task.shares().get(contact.index).part().shard();
    for (var each : contacts) {
      if (task.shares().get(each.index).part().shard() == silent) each.answers = false;
    }
    release(contact, TaskPatience.HELD_UP_MILLIS);
  }

  private void save(Contact contact, Share seen, Share next, long pauseMillis) {
    if (next.equals(seen)) release(contact, pauseMillis);
    else
      write(
          tasks -> tasks.changing(id, task -> task.replacing(seen, next)),
          sure -> release(contact, sure ? pauseMillis : TaskPatience.BRIEF_MILLIS));
  }

  /** A part that need not pause keeps its place, which is first. */
  private void release(Contact contact, long pauseMillis) {
    if (pauseMillis > 0) contact.dueMillis = loop.nowMillis() + pauseMillis;
    contact.isBusy = false;
    if (contact.equals(inTurn)) inTurn = null;
    advanceAfter(0);
  }

  private void write(UnaryOperator<Tasks> change, Consumer<Boolean> done) {
    shard.stores().updateProfile(subject, profile -> profile.withTasks(change), done);
  }

  private boolean predatesALoss() {
    var view = shard.views().get(subject);
    long losses = shard.stores().state().replica().lossesAccepted();
    return view != null && view.profile().tasks().predate(losses);
  }

  /** Null unless it is active, and this replica leads. */
  private @Nullable MoveTask task() {
    var view = shard.leads() ? shard.views().get(subject) : null;
    var task = view == null ? null : view.profile().tasks().active();
    return task != null && task.id() == id ? task : null;
  }
}
