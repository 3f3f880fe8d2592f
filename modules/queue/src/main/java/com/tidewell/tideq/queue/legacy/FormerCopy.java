package com.tidewell.tideq.queue.legacy;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.queue.OldWork.Copy;
import com.tidewell.tideq.queue.OldWork.Progress;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.cleanup.SweepState;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Profile;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import com.tidewell.tideq.stream.Stream;
import com.tidewell.tideq.stream.StreamOutcome;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finishes what an earlier release began after a loss: the copy of a closed subject's live messages
 * to a fresh one, in order and once each. It writes only that release's forms. The closed subject
 * is sealed and takes no calls, so nothing else comes or goes, and any leader may repeat any step.
 *
 * <p>The stream alone says how far the copy has come. Of the rest, each message is copied unless
 * its {@link FormerLineage} shows it to be gone.
 */
final class FormerCopy {
  private static final Logger LOG = LoggerFactory.getLogger(FormerCopy.class);
  private static final int PAGE_MESSAGES = 256;
  private static final int PAGE_BYTES = 256 << 10;

  /** After this long, a body that no replica could give is taken for part of the loss. */
  private static final long UNREADABLE_MILLIS = 20_000;

  private final Shard shard;
  private final Stores stores;
  private final BooleanSupplier mayRun;

  FormerCopy(Shard shard, BooleanSupplier mayRun) {
    this.shard = shard;
    this.mayRun = mayRun;
    stores = shard.stores();
  }

  private boolean mayRun() {
    return mayRun.getAsBoolean();
  }

  /** The first releases did not note in a fresh subject's profile what they had copied to it. */
  void amendProfile(long subject, Consumer<Boolean> done) {
    if (!mayRun()) done.accept(false);
    else if (stores.profile(subject).equals(Profile.NONE) || isSurelyEmpty(subject))
      done.accept(true);
    else stores.updateProfile(subject, Profile::asCopied, done);
  }

  /** Makes again, in that order, what a survivor's stream has missed of those. */
  void repeat(Iterator<Copy> copies, Consumer<Boolean> done) {
    while (copies.hasNext()) {
      var copy = copies.next();
      if (stores.entryAfter(copy.from(), 0) == null) continue;
      finish(copy, () -> repeat(copies, done), done);
      return;
    }
    done.accept(true);
  }

  private void finish(Copy copy, Runnable next, Consumer<Boolean> done) {
    step(
        copy.from(),
        copy.to(),
        copy.rules(),
        outcome -> {
          switch (outcome) {
            case COMPLETE -> next.run();
            case ADVANCED -> finish(copy, next, done);
            case WAITING -> done.accept(false);
          }
        });
  }

  /** Copies at most a page. */
  void step(long from, long to, Rules rules, Consumer<Progress> done) {
    Runnable next =
        () -> {
          // It was loaded before this node had heard that it is closed.
          var view = shard.views().ifLoaded(from);
          if (view != null && !view.isDropped()) shard.views().reloaded();
          if (!stores.areConsistent()) done.accept(Progress.WAITING);
          else if (stores.stream().isSealed(from) && isReady(to))
            new Page(from, to, newHandovers(), done).copy();
          else prepare(from, to, rules, done);
        };
    if (mayRun()) stores.barriers(ifSure(next, done));
    else done.accept(Progress.WAITING);
  }

  private boolean isSurelyEmpty(long subject) {
    return stores.stream().replica().isLeader() && stores.stream().heldBytes(subject) == 0;
  }

  private boolean isReady(long to) {
    var profile = stores.profile(to);
    return profile.equals(profile.asCopied());
  }

  private void prepare(long from, long to, Rules rules, Consumer<Progress> done) {
    Runnable seal = () -> stores.stream().seal(from, outcome -> end(isDone(outcome), done));
    Runnable configure =
        () ->
            stores.updateProfile(
                to,
                profile -> profile.configured(to, rules, /* isHeld= */ false).asCopied(),
                ifSure(seal, done));
    new FormerLineage(shard, newHandovers()).noteFloor(from, ifSure(configure, done));
  }

  private FormerHandovers newHandovers() {
    return new FormerHandovers(stores, shard.courier(), SweepState.NEVER);
  }

  private Consumer<Boolean> ifSure(Runnable next, Consumer<Progress> done) {
    return sure -> {
      if (sure && mayRun()) next.run();
      else done.accept(Progress.WAITING);
    };
  }

  private static void end(boolean sure, Consumer<Progress> done) {
    done.accept(sure ? Progress.ADVANCED : Progress.WAITING);
  }

  private static boolean isDone(StreamOutcome outcome) {
    return outcome instanceof StreamOutcome.Done;
  }

  private final class Page implements Stream.Visitor {
    private final long from;
    private final long to;
    private final FormerHandovers handovers;
    private final FormerLineage lineage;
    private final Consumer<Progress> done;

    /** Each has the tag that its copy is to have. */
    private final List<Stores.Entry> entries = new ArrayList<>();

    private final List<Long> moving = new ArrayList<>();
    private final MessageRecord record = new MessageRecord();
    private long through;
    private long bytes;
    private int steps;

    Page(long from, long to, FormerHandovers handovers, Consumer<Progress> done) {
      this.from = from;
      this.to = to;
      this.handovers = handovers;
      this.done = done;
      lineage = new FormerLineage(shard, handovers);
    }

    void copy() {
      through = lineage.lastCopied(from);
      stores.stream().scan(from, through, this);
      if (steps == 0 && stores.entryAfter(from, 0) == null) done.accept(Progress.COMPLETE);
      else if (steps == 0) release();
      else if (!moving.isEmpty())
        Gather.<Long, Boolean>all(moving, this::endMove, all -> end(!all.contains(false), done));
      else if (handovers.hasQuestions())
        handovers.ask(ifSure(new Page(from, to, handovers, done)::copy, done));
      else stores.readBodies(from, entries, this::append);
    }

    @Override
    public boolean visit(long sequence, long timeMillis, long tag, int bodyBytes) {
      steps++;
      through = sequence;
      stores.read(from, sequence, record);
      if (record.isMoving()) {
        moving.add(sequence);
      } else if (!lineage.isGone(from, sequence)) {
        long leftMillis = timeMillis + Tag.delaySeconds(tag) * 1000L - stores.streamMillis();
        long copyTag = Tag.delayedAtMost(tag, Math.ceilDiv(Math.max(0, leftMillis), 1000));
        entries.add(new Stores.Entry(sequence, timeMillis, copyTag, bodyBytes));
        bytes += bodyBytes;
      }
      return steps < PAGE_MESSAGES && bytes < PAGE_BYTES;
    }

    /** No attempt has left since the subject was closed. So it has arrived, or it stays. */
    private void endMove(long sequence, Consumer<Boolean> ended) {
      var move = new MessageRecord();
      stores.read(from, sequence, move);
      shard
          .courier()
          .call(
              move.target(),
              new Call.FindArrivals(from),
              reply -> {
                if (!(reply instanceof Reply.Arrivals taken) || !mayRun()) {
                  ended.accept(false);
                  return;
                }
                if (move.revision() <= taken.lastNumber()) move.endMove(stores.stateMillis());
                else move.undoMove(stores.stateMillis());
                stores.put(
                    from,
                    sequence,
                    move,
                    Replica.NO_DEADLINE,
                    WriteListener.of(
                        outcome -> ended.accept(outcome instanceof WriteOutcome.Written)));
              });
    }

    private void append(List<@Nullable Bytes> bodies) {
      var messages = new ArrayList<Stream.Numbered>();
      boolean mayTurnUp = !mayRun();
      for (int i = 0; i < entries.size() && !mayTurnUp; i++) {
        var entry = entries.get(i);
        var body = bodies.get(i);
        if (body != null)
          messages.add(new Stream.Numbered(entry.sequence(), new Stream.Draft(entry.tag(), body)));
        else mayTurnUp = !stores.stream().isLostFor(from, entry.sequence(), UNREADABLE_MILLIS);
      }
      if (mayTurnUp) {
        done.accept(Progress.WAITING);
        return;
      }
      int lost = entries.size() - messages.size();
      if (lost > 0)
        LOG.error("{} bodies of subject {} are on no replica, and are lost", lost, from);
      var stored = ifSure(this::release, done);
      if (messages.isEmpty()) stored.accept(true);
      else
        stores.stream()
            .appendOnce(
                to,
                from,
                messages,
                Replica.NO_DEADLINE,
                outcomes -> stored.accept(outcomes.stream().allMatch(FormerCopy::isDone)));
    }

    /** Also what an earlier page has left. A deleted subject may never be swept again. */
    private void release() {
      long first = Math.min(through, stores.stream().releasedThrough(from) + 1);
      stores.release(
          List.of(new Stream.Range(from, first, through)), outcome -> end(isDone(outcome), done));
    }
  }
}
