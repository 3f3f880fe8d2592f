package com.tidewell.tideq.queue.store;

import com.tidewell.tideq.api.Owner;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.queue.task.Tasks;
import com.tidewell.tideq.state.Revisioned;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a shard knows of a queue beyond its messages. It is one record in the state store.
 *
 * @param version of the route; 0 until the queue is configured
 * @param delaysFrom 0, or a sequence number below which no message has a delay. It spares every
 *     other queue a search for delayed messages at a restart.
 * @param arrivalsFrom the same for messages that were moved here, and the search for a dead letter
 * @param held whether moves to it must wait, since its messages may be about to be destroyed
 * @param owner null until a queue has claimed the subject. From then on it is that queue's for
 *     good.
 * @param takenSleeper 0, or the last of the {@code Sleepers} that was removed by its ID
 */
public record Profile(
    long version,
    boolean dropped,
    Rules rules,
    long delaysFrom,
    long arrivalsFrom,
    Tasks tasks,
    boolean held,
    @Nullable Owner owner,
    long takenSleeper)
    implements Encodable {
  public static final Profile NONE =
      new Profile(0, false, new Rules(false, 0, 0, null), 0, 0, Tasks.NONE, false, null, 0);

  private static final int HELD = 1;
  private static final int HAS_TASKS = 2;
  private static final int HAS_OWNER = 4;
  private static final int HAS_TAKEN_SLEEPER = 8;

  public boolean isTopic() {
    return owner != null && Topics.isTopic(owner.name());
  }

  /** Whether that queue may have the subject. */
  public boolean admits(@Nullable Owner claimant) {
    return claimant == null || owner == null || owner.id() == claimant.id();
  }

  /** Changes nothing if the subject is another queue's. */
  public Profile claimedBy(@Nullable Owner claimant) {
    if (claimant == null || !admits(claimant)) return this;
    return new Profile(
        version, dropped, rules, delaysFrom, arrivalsFrom, tasks, held, claimant, takenSleeper);
  }

  public Profile configured(long newVersion, Rules newRules, boolean isHeld) {
    if (dropped || newVersion <= version) return this;
    return new Profile(
        newVersion, false, newRules, delaysFrom, arrivalsFrom, tasks, isHeld, owner, takenSleeper);
  }

  public Profile asDropped() {
    return new Profile(
        version, true, rules, delaysFrom, arrivalsFrom, Tasks.NONE, false, owner, takenSleeper);
  }

  public Profile withDelaysFrom(long sequence) {
    return delaysFrom != 0
        ? this
        : new Profile(
            version, dropped, rules, sequence, arrivalsFrom, tasks, held, owner, takenSleeper);
  }

  public Profile withArrivalsFrom(long sequence) {
    return arrivalsFrom != 0
        ? this
        : new Profile(
            version, dropped, rules, delaysFrom, sequence, tasks, held, owner, takenSleeper);
  }

  public Profile withTakenSleeper(long sequence) {
    return new Profile(
        version, dropped, rules, delaysFrom, arrivalsFrom, tasks, held, owner, sequence);
  }

  /** For a subject that a {@code FormerCopy} fills, which may bring any kind of message. */
  public Profile asCopied() {
    return new Profile(version, dropped, rules, 1, 1, tasks, held, owner, takenSleeper);
  }

  public Profile withTasks(UnaryOperator<Tasks> change) {
    if (dropped) return this;
    return new Profile(
        version,
        false,
        rules,
        delaysFrom,
        arrivalsFrom,
        change.apply(tasks),
        held,
        owner,
        takenSleeper);
  }

  /** Takes messages whose moves were not made out of their task's count. A status ends the task. */
  public Profile withRedrivenReturned(long count, Redrive.@Nullable Status status) {
    return withTasks(before -> before.withUnmade(count, status != null));
  }

  @Override
  public void encode(Encoder out) {
    out.number(version)
        .bool(dropped)
        .value(rules)
        .number(delaysFrom)
        .number(arrivalsFrom)
        .list(tasks.legacy().all());
    int flags =
        (held ? HELD : 0)
            | (tasks.areAllLegacy() ? 0 : HAS_TASKS)
            | (owner == null ? 0 : HAS_OWNER)
            | (takenSleeper == 0 ? 0 : HAS_TAKEN_SLEEPER);
    if (flags != 0) out.u8(flags);
    if (!tasks.areAllLegacy()) tasks.encodeCurrent(out);
    if (owner != null) out.value(owner);
    if (takenSleeper != 0) out.number(takenSleeper);
  }

  public static Profile of(Revisioned record) {
    var in = new Decoder(record.value());
    long version = in.number();
    boolean dropped = in.bool();
    var rules = Rules.decode(in);
    long delaysFrom = in.number();
    long arrivalsFrom = in.number();
    var legacy = in.list(Redrive::decode);
    int flags = in.remaining() > 0 ? in.u8() : 0;
    var tasks = Tasks.of(legacy, (flags & HAS_TASKS) != 0 ? in : null);
    return new Profile(
        version,
        dropped,
        rules,
        delaysFrom,
        arrivalsFrom,
        tasks,
        (flags & HELD) != 0,
        (flags & HAS_OWNER) != 0 ? Owner.decode(in) : null,
        (flags & HAS_TAKEN_SLEEPER) != 0 ? in.number() : 0);
  }
}
