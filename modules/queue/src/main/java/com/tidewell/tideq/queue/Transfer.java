package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.stream.Stream;
import com.tidewell.tideq.stream.StreamOutcome;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the live messages of a subject that a loss has closed to a fresh one on the same shard,
 * in order and once each. All progress is in the stores, so any step may be repeated by any leader.
 *
 * <p>The old subject is sealed, and its task and moves have ended, before a message is copied. So
 * nothing comes or goes by another way. Its floor follows the copy, which so needs little room.
 *
 * <p>A second loss can leave that floor ahead of the copy. The stream then says what is left, and
 * the {@link Lineage} which of that was deleted. A message whose move a loss has undone is live
 * again: see {@link Handovers}.
 */
public final class Transfer {
  /** After this long, a body that no replica could give is taken for part of the loss. */
  public static final long UNREADABLE_MILLIS = 20_000;

  private static final Logger LOG = LoggerFactory.getLogger(Transfer.class);
  private static final int PAGE_MESSAGES = 256;
  private static final int PAGE_BYTES = 256 << 10;
  private static final int PAGE_STEPS = 50_000;

  /** How a step has ended. */
  public enum Outcome {
    COMPLETE,
    ADVANCED,
    /** For a quorum, for room, or for moves to end. */
    WAITING,
    /** The next body is not to be had. */
    UNREADABLE
  }

  private final Shard shard;
  private final Stores stores;
  private final Handovers handovers;
  private final Lineage lineage;
  private final long from;
  private final long to;
  private final Rules rules;

  Transfer(Shard shard, long from, long to, Rules rules) {
    this.shard = shard;
    this.stores = shard.stores();
    this.handovers = new Handovers(stores, shard.courier());
    this.lineage = new Lineage(stores, shard.names(), handovers);
    this.from = from;
    this.to = to;
    this.rules = rules;
  }

  /** Copies at most a page. Bodies that have long been known as lost are skipped in any case. */
  public void step(boolean skipsUnreadable, Consumer<Outcome> done) {
    if (!shard.leads()) {
      done.accept(Outcome.WAITING);
      return;
    }
    stores.barriers(passed -> {
      if (!passed || !shard.leads() || !stores.areConsistent() || !mayFill()) {
        done.accept(Outcome.WAITING);
        return;
      }
      var old = shard.views().get(from);
      if (shard.views().isLoading(from)) done.accept(Outcome.WAITING);
      else if (old == null || !stores.stream().isSealed(from) || !isReady()) prepare(done);
      else if (old.isRedriving() || old.departures() != null) done.accept(Outcome.WAITING);
      else new Page(old, skipsUnreadable, done).copy();
    });
  }

  private boolean mayFill() {
    return !shard.names().isClosed(shard.part(to)) || shard.names().isRefilled(to);
  }

  private boolean isReady() {
    var fresh = shard.views().get(to);
    return fresh != null
        && fresh.profile().delaysFrom() != 0
        && fresh.profile().arrivalsFrom() != 0;
  }

  /** The loss may have taken the old subject's profile, without which it has no view. */
  private void prepare(Consumer<Outcome> done) {
    Runnable seal =
        () ->
            stores.stream()
                .seal(
                    from,
                    outcome ->
                        done.accept(
                            outcome instanceof StreamOutcome.Done
                                ? Outcome.ADVANCED
                                : Outcome.WAITING));
    Runnable configureFresh =
        () ->
            stores.updateProfile(
                to,
                profile ->
                    profile
                        .configured(to, rules, /* isHeld= */ false)
                        .withDelaysFrom(1)
                        .withArrivalsFrom(1),
                ifSure(seal, done));
    Runnable configureOld =
        () ->
            stores.updateProfile(
                from,
                profile -> profile.configured(to, rules, /* isHeld= */ false),
                ifSure(configureFresh, done));
    lineage.noteFloor(from, to, ifSure(configureOld, done));
  }

  private Consumer<Boolean> ifSure(Runnable next, Consumer<Outcome> done) {
    return sure -> {
      if (sure && shard.leads()) next.run();
      else done.accept(Outcome.WAITING);
    };
  }

  private final class Page implements Stream.Visitor {
    private final QueueView old;
    private final boolean skipsUnreadable;
    private final Consumer<Outcome> done;

    /** Each has the tag that its copy is to have. */
    private final List<Stores.Entry> entries = new ArrayList<>();

    /** What lies between this and the first entry has been released. */
    private long after;

    private boolean isCopyDoubted;
    private boolean mayHoldUndoneMoves;
    private long first;
    private long through;
    private long bytes;
    private int steps;

    Page(QueueView old, boolean skipsUnreadable, Consumer<Outcome> done) {
      this.old = old;
      this.skipsUnreadable = skipsUnreadable;
      this.done = done;
    }

    void copy() {
      old.catchUpWithTime();
      after = shard.lastSurelyCopied(from);
      isCopyDoubted = after != SequenceSet.NONE;
      mayHoldUndoneMoves = shard.mayHoldUndoneMoves(from);
      if (!isCopyDoubted) {
        long floor = mayHoldUndoneMoves ? 0 : old.floor();
        after = Math.max(floor, stores.stream().lastNumber(to, from));
      }
      stores.stream().scan(from, after, this);
      if (handovers.hasQuestions()) handovers.ask(ifSure(() -> step(skipsUnreadable, done), done));
      else if (steps == 0) complete();
      else if (entries.isEmpty()) passOver();
      else stores.readBodies(from, entries, this::append);
    }

    @Override
    public boolean visit(long sequence, long timeMillis, long tag, int bodyBytes) {
      var state = old.stateOf(sequence);
      boolean isUnknown = state == null && mayBeLive(sequence);
      boolean isCopied = state != null || isUnknown;
      // What the sweeper has left must go first, since the copies may need its room.
      if (isCopied && mayHoldUndoneMoves && steps > 0 && entries.isEmpty()) return false;
      if (steps == 0) first = sequence;
      through = sequence;
      if (isCopied) {
        long dueMillis = timeMillis + Tag.delaySeconds(tag) * 1000L;
        long leftMillis =
            isUnknown || state == Message.State.DELAYED
                ? Math.max(0, dueMillis - stores.streamMillis())
                : 0;
        long copyTag = Tag.delayedAtMost(tag, Math.ceilDiv(leftMillis, 1000));
        entries.add(new Stores.Entry(sequence, timeMillis, copyTag, bodyBytes));
        bytes += bodyBytes;
      }
      return ++steps < PAGE_STEPS && entries.size() < PAGE_MESSAGES && bytes < PAGE_BYTES;
    }

    /** For a message that the view has as gone. */
    private boolean mayBeLive(long sequence) {
      boolean isInDoubt =
          (isCopyDoubted && sequence <= old.floor()) || handovers.mayBeUndone(from, sequence);
      return isInDoubt && !lineage.isGone(from, sequence);
    }

    private void append(List<@Nullable Bytes> bodies) {
      var messages = new ArrayList<Stream.Numbered>();
      boolean mayTurnUp = false;
      for (int i = 0; i < entries.size(); i++) {
        var entry = entries.get(i);
        var body = bodies.get(i);
        if (body != null)
          messages.add(new Stream.Numbered(entry.sequence(), new Stream.Draft(entry.tag(), body)));
        else mayTurnUp |= !stores.stream().isLostFor(from, entry.sequence(), UNREADABLE_MILLIS);
      }
      int unreadable = entries.size() - messages.size();
      if (!shard.leads()) {
        done.accept(Outcome.WAITING);
        return;
      }
      if (mayTurnUp && !skipsUnreadable) {
        done.accept(Outcome.UNREADABLE);
        return;
      }

      if (unreadable > 0)
        LOG.error("{} bodies of subject {} are on no replica, and are lost", unreadable, from);
      if (messages.isEmpty()) {
        close();
        return;
      }
      var stored = ifSure(this::close, done);
      stores.stream()
          .appendOnce(
              to,
              from,
              messages,
              Replica.NO_DEADLINE,
              outcomes -> {
                if (unreadable == 0 && shard.leads()) noteCopies(outcomes);
                stored.accept(outcomes.stream().allMatch(StreamOutcome.Done.class::isInstance));
              });
    }

    /** Only if this attempt has stored them all, since a duplicate has no number. */
    private void noteCopies(List<StreamOutcome> outcomes) {
      if (!(outcomes.getFirst() instanceof StreamOutcome.Done firstCopy)) return;
      var copied = new LongArrayList();
      for (int i = 0; i < entries.size(); i++) {
        if (!outcomes.get(i).equals(new StreamOutcome.Done(firstCopy.sequence() + i, false)))
          return;
        copied.add(entries.get(i).sequence());
      }
      note(through, firstCopy.sequence(), copied);
    }

    private void passOver() {
      note(through, 0, LongList.of());
      close();
    }

    private void complete() {
      long last = stores.stream().last(from);
      if (after < last) note(last, 0, LongList.of());
      done.accept(Outcome.COMPLETE);
    }

    private void note(long last, long firstCopy, LongList copied) {
      lineage.noteCopied(from, new Lineage.Stretch(after + 1, last, to, firstCopy, copied));
    }

    /** After a second loss the floor is ignored, so what was passed over must leave the stream. */
    private void close() {
      Runnable raiseFloor =
          () -> stores.raiseFloor(from, through, ifSure(() -> done.accept(Outcome.ADVANCED), done));
      var released = ifSure(raiseFloor, done);
      stores.release(
          List.of(new Stream.Range(from, first, through)),
          outcome -> released.accept(outcome instanceof StreamOutcome.Done));
    }
  }
}
