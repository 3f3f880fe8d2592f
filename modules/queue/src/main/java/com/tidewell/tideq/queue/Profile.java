package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Owner;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.state.Revisioned;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a shard knows of a queue beyond its messages. It is one record in the state store.
 *
 * @param version of the route; 0 until the queue is configured
 * @param delaysFrom 0, or a sequence number below which no message has a delay. It spares every
 *     other queue a search for delayed messages at a restart.
 * @param arrivalsFrom the same for messages that were moved here, and the search for a dead letter
 * @param redrives the newest first; only that one can be active
 * @param held whether moves to it must wait, since its messages may be about to be destroyed
 * @param owner null until a queue has claimed the subject. From then on it is that queue's for
 *     good.
 */
record Profile(
    long version,
    boolean dropped,
    Rules rules,
    long delaysFrom,
    long arrivalsFrom,
    List<Redrive> redrives,
    boolean held,
    @Nullable Owner owner)
    implements Encodable {
  static final Profile NONE =
      new Profile(0, false, new Rules(false, 0, 0, null), 0, 0, List.of(), false, null);

  private static final int KEPT_REDRIVES = 10;
  private static final int MOST_REDRIVES = 256;

  /** Whether that queue may have the subject. */
  boolean admits(@Nullable Owner claimant) {
    return claimant == null || owner == null || owner.id() == claimant.id();
  }

  /** Changes nothing if the subject is another queue's. */
  Profile claimedBy(@Nullable Owner claimant) {
    if (claimant == null || !admits(claimant)) return this;
    return new Profile(version, dropped, rules, delaysFrom, arrivalsFrom, redrives, held, claimant);
  }

  Profile configured(long newVersion, Rules newRules, boolean isHeld) {
    if (dropped || newVersion <= version) return this;
    return new Profile(
        newVersion, false, newRules, delaysFrom, arrivalsFrom, redrives, isHeld, owner);
  }

  Profile asDropped() {
    return new Profile(version, true, rules, delaysFrom, arrivalsFrom, List.of(), false, owner);
  }

  Profile withDelaysFrom(long sequence) {
    return delaysFrom != 0
        ? this
        : new Profile(version, dropped, rules, sequence, arrivalsFrom, redrives, held, owner);
  }

  Profile withArrivalsFrom(long sequence) {
    return arrivalsFrom != 0
        ? this
        : new Profile(version, dropped, rules, delaysFrom, sequence, redrives, held, owner);
  }

  @Nullable Redrive activeRedrive() {
    if (redrives.isEmpty()) return null;
    return redrives.getFirst().status().isActive() ? redrives.getFirst() : null;
  }

  /**
   * Changes nothing if the newest task shuts it out, or if this one may have been started before.
   */
  Profile withNewRedrive(Redrive task) {
    boolean known =
        redrives.stream()
            .anyMatch(other ->
                other.id() == task.id()
                    || other.mayBeFrom(task.start().doubtfulCall(), task.startedWallMillis()));
    if (dropped || known || (!redrives.isEmpty() && redrives.getFirst().shutsOut(task)))
      return this;
    return withRedriveAdded(0, task, task.start().part() > 0);
  }

  /** Records the task as cancelled, unless it is known. An active one stays the first. */
  Profile withRedriveBarred(long id, long wallMillis) {
    if (dropped || redrives.stream().anyMatch(task -> task.id() == id)) return this;
    return withRedriveAdded(
        activeRedrive() == null ? 0 : 1, Redrive.barred(id, wallMillis), /* isLaterPart= */ true);
  }

  /**
   * A later part is told of any task that the first has. So it keeps one until the first has long
   * forgotten it, or a call that was held up would run it again. With no room it adds none, and the
   * first part's leader asks again. An only part has none to keep in step with, so it keeps a task
   * for its retries while there is room.
   */
  private Profile withRedriveAdded(int index, Redrive task, boolean isLaterPart) {
    var tasks = new ArrayList<>(redrives);
    tasks.add(index, task);
    while (tasks.size() > KEPT_REDRIVES) {
      var tenthNewer = tasks.get(tasks.size() - 1 - KEPT_REDRIVES);
      if (isLaterPart && tenthNewer.isStartingAt(task.startedWallMillis())) break;
      if (task.start().width() == 1
          && tasks.size() <= MOST_REDRIVES
          && tasks.getLast().mayBeRetriedAt(task.startedWallMillis())) break;
      tasks.removeLast();
    }
    if (tasks.size() > MOST_REDRIVES) return this;
    return new Profile(version, false, rules, delaysFrom, arrivalsFrom, tasks, held, owner);
  }

  /** Changes that task if it is still active. A null status keeps the one that it has. */
  Profile withRedriveChanged(long id, Redrive.@Nullable Status status, long newlyMoved) {
    var task = activeRedrive();
    if (task == null || task.id() != id) return this;
    return withRedrive(0, task.changed(status, newlyMoved));
  }

  /**
   * Takes messages whose moves were not made out of their task's count. A task begins no move until
   * all earlier ones have ended, so theirs is the newest that has counted any.
   */
  Profile withRedrivenReturned(long count, Redrive.@Nullable Status status) {
    for (int i = 0; i < redrives.size(); i++) {
      if (redrives.get(i).moved() > 0)
        return withRedrive(i, redrives.get(i).changed(status, -count));
    }
    return this;
  }

  private Profile withRedrive(int index, Redrive task) {
    var tasks = new ArrayList<>(redrives);
    tasks.set(index, task);
    return new Profile(version, dropped, rules, delaysFrom, arrivalsFrom, tasks, held, owner);
  }

  @Override
  public void encode(Encoder out) {
    out.number(version)
        .bool(dropped)
        .value(rules)
        .number(delaysFrom)
        .number(arrivalsFrom)
        .list(redrives);
    if (held || owner != null) out.bool(held);
    if (owner != null) out.value(owner);
  }

  static Profile of(Revisioned record) {
    var in = new Decoder(record.value());
    return new Profile(
        in.number(),
        in.bool(),
        Rules.decode(in),
        in.number(),
        in.number(),
        in.list(Redrive::decode),
        in.remaining() > 0 && in.bool(),
        in.remaining() > 0 ? Owner.decode(in) : null);
  }
}
