package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.CallKind;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes the moves that a loss has undone at this shard, in two steps.
 *
 * <ol>
 *   <li>Every shard lists the moves that it has taken from this one, and then those of which it has
 *       only {@link StrandedLeases}. Those whose messages the survivor has as live are marked as
 *       moved again. Those whose messages had come by a lost move get a stranded lease.
 *   <li>Every shard repeats its moves to this one.
 * </ol>
 *
 * <p>Clients wait until each shard has been asked once, and for a while longer if one has moves to
 * repeat. A silent one is asked until it answers, by this leader or a later one, but must not keep
 * this shard closed.
 */
final class Recall {
  private static final Logger LOG = LoggerFactory.getLogger(Recall.class);
  private static final long POLL_MILLIS = 20;
  private static final long RETRY_MILLIS = 1_000;

  /** No move is taken until a second replica votes, and that may never be. */
  private static final long LONGEST_HOLD_MILLIS = 30_000;

  // How far it has come. The stored number is the count of losses times three, plus one of these.
  private static final int ASKED_ALL = 1;
  private static final int HEARD_ALL = 2;

  private final Shard shard;
  private final Stores stores;

  /** Null unless this replica has a recall to make, or has just made one. */
  private @Nullable Run running;

  /** In the state store's time, or 0 until this leader first needs it. */
  private long followedMillis;

  Recall(Shard shard) {
    this.shard = shard;
    stores = shard.stores();
  }

  /**
   * Whether such a call must wait. Those of moves must not, or two shards would wait for each
   * other.
   */
  boolean holdsBack(CallKind kind) {
    return running != null && running.holdsClients && !isOfMoves(kind);
  }

  private static boolean isOfMoves(CallKind kind) {
    return kind.isMove()
        || kind == CallKind.FIND_MOVES
        || kind == CallKind.LIST_MOVES
        || kind == CallKind.REPEAT_MOVES;
  }

  /** Until the first step has been tried, it is too early to take a move or to call it lost. */
  boolean isListing() {
    return running != null && running.isListing;
  }

  /** Whether every shard has repeated the moves that it knows to have arrived here. */
  boolean hasHeardAll() {
    return hasReached(HEARD_ALL);
  }

  /** Whether the first try at the other shards' inboxes is still under way. */
  boolean isListingHeld() {
    return running != null && running.isListingHeld;
  }

  boolean awaitsListOf(int other) {
    return running != null && running.unlisted.contains(other);
  }

  boolean awaitsAnyList() {
    return running != null && !running.unlisted.isEmpty();
  }

  /** A source still waits for a move that only a forwarded record leads to. */
  void noteFollowed() {
    followedMillis = stores.stateMillis();
  }

  /**
   * When the records of lost arrivals were last needed. They are until every source has asked, and
   * a new leader must assume that one just was.
   */
  long followedMillis() {
    if (followedMillis == 0 || (running != null && !running.owing.isEmpty())) noteFollowed();
    return followedMillis;
  }

  /** The lead has changed, or the views have been thrown away. */
  void restart() {
    running = null;
    followedMillis = 0;
    if (!shard.leads() || shard.views().areSuspended() || hasReached(HEARD_ALL)) return;
    running = new Run(!hasReached(ASKED_ALL));
    stores.loop().execute(running::askOnceLoaded);
  }

  private long losses() {
    return stores.stream().losses() + stores.state().losses();
  }

  private long mark(int stage) {
    return losses() * 3 + stage;
  }

  private boolean hasReached(int stage) {
    var in = new Decoder();
    return losses() == 0
        || (stores.state().read(Spaces.SHARD, Spaces.RECALLED_KEY, in) != 0
            && in.number() >= mark(stage));
  }

  private final class Run {
    // The shards that have yet to list the moves that they hold, to list those that they have
    // lost, and to repeat their own.
    private final Set<Integer> unlisted = new TreeSet<>();
    private final Set<Integer> lostUnlisted = new TreeSet<>();
    private final Set<Integer> owing = new TreeSet<>();
    private boolean isListingHeld = true;
    private boolean isListing = true;
    private boolean holdsClients;
    private final long beganMillis = stores.loop().nowMillis();

    /** Whether a shard has said in this round that it has more moves to repeat. */
    private boolean areMovesComing;

    Run(boolean holdsClients) {
      this.holdsClients = holdsClients;
      IntStream.range(0, shard.names().shards()).forEach(unlisted::add);
      lostUnlisted.addAll(unlisted);
      owing.addAll(unlisted);
    }

    private boolean isOver() {
      return !equals(running) || !shard.leads() || shard.views().areSuspended();
    }

    void askOnceLoaded() {
      if (isOver()) return;
      if (shard.views().areAllLoaded()) ask();
      else stores.loop().schedule(POLL_MILLIS, this::askOnceLoaded);
    }

    private void ask() {
      areMovesComing = false;
      askEach(
          unlisted,
          (other, heard) -> list(other, firstPage(/* areLost= */ false), heard),
          () -> {
            isListingHeld = false;
            askForLost();
          });
    }

    private void askForLost() {
      askEach(
          lostUnlisted,
          (other, heard) -> {
            if (unlisted.contains(other)) heard.accept(false);
            else list(other, firstPage(/* areLost= */ true), heard);
          },
          () -> {
            isListing = false;
            askEach(owing, this::askToRepeat, this::endRound);
          });
    }

    /** Removes the shards that are heard. */
    private void askEach(
        Set<Integer> shards, BiConsumer<Integer, Consumer<Boolean>> question, Runnable next) {
      if (isOver()) return;
      Gather.<Integer, Boolean>all(
          List.copyOf(shards),
          (other, ended) ->
              question.accept(
                  other,
                  heard -> {
                    if (heard) shards.remove(other);
                    ended.accept(heard);
                  }),
          _ -> {
            if (!isOver()) next.run();
          });
    }

    private void askToRepeat(int other, Consumer<Boolean> heard) {
      var call = new Call.RepeatMoves(ownShard(), stores.stream().replica().lossesAccepted());
      if (unlisted.contains(other)) heard.accept(false);
      else
        shard
            .courier()
            .call(
                new Part(other, 0),
                call,
                reply -> {
                  areMovesComing |= reply.equals(new Reply.Refused(Refusal.OVERLOADED));
                  heard.accept(reply instanceof Reply.Done && !lostUnlisted.contains(other));
                });
    }

    private int ownShard() {
      return shard.part(0).shard();
    }

    private void endRound() {
      if (holdsClients
          && areMovesComing
          && stores.loop().nowMillis() - beganMillis < LONGEST_HOLD_MILLIS) {
        stores.loop().schedule(POLL_MILLIS, this::ask);
        return;
      }
      if (holdsClients && !owing.isEmpty())
        LOG.atWarn()
            .addKeyValue("shard", ownShard())
            .addKeyValue("awaited", unlisted.isEmpty() ? owing : unlisted)
            .log("Messages that moved to or from those shards may be doubled or missing for now");
      holdsClients = false;
      int stage = owing.isEmpty() ? HEARD_ALL : ASKED_ALL;
      if (!hasReached(stage)) {
        long mark = mark(stage);
        long revision = stores.state().read(Spaces.SHARD, Spaces.RECALLED_KEY, new Decoder());
        stores.putNote(
            0, Spaces.RECALLED_KEY, revision, out -> out.number(mark), WriteListener.of(_ -> {}));
      }
      if (!hasHeardAll()) stores.loop().schedule(RETRY_MILLIS, this::ask);
    }

    private Call.ListMoves firstPage(boolean areLost) {
      return new Call.ListMoves(ownShard(), areLost, 0, 0, 0);
    }

    private Call.ListMoves pageAfter(Reply.TakenMove last, boolean areLost) {
      long number = areLost ? last.arrival().sequence() : last.number();
      return new Call.ListMoves(ownShard(), areLost, last.source(), last.target(), number);
    }

    private void list(int other, Call.ListMoves call, Consumer<Boolean> heard) {
      shard
          .courier()
          .call(
              new Part(other, 0),
              call,
              reply -> {
                if (isOver() || !(reply instanceof Reply.TakenMoves page)) heard.accept(false);
                else if (!page.moves().isEmpty()) take(other, call.areLost(), page, heard);
                else heard.accept(true);
              });
    }

    private void take(int other, boolean areLost, Reply.TakenMoves page, Consumer<Boolean> heard) {
      long lossesSurvived = areLost ? 0 : page.losses();
      Gather.<Reply.TakenMove, Boolean>all(
          page.moves(),
          (move, marked) -> markMoved(other, move, lossesSurvived, marked),
          marked -> {
            if (isOver()) heard.accept(false);
            else if (!marked.contains(false))
              list(other, pageAfter(page.moves().getLast(), areLost), heard);
            else
              stores
                  .loop()
                  .schedule(
                      POLL_MILLIS,
                      () -> {
                        if (isOver()) heard.accept(false);
                        else take(other, areLost, page, heard);
                      });
          });
    }

    private void markMoved(int other, Reply.TakenMove move, long losses, Consumer<Boolean> marked) {
      long subject = move.source();
      var stream = stores.stream();
      var memo = MoveMemo.decode(move.memo());
      Consumer<MessageRecord> change =
          record -> {
            if (memo != null && record.broughtBy() == null) record.setBroughtBy(memo.broughtBy());
            // Never as settled: a view learns of a finished message only from the record before.
            record
                .move(new Part(other, move.target()), !Tag.isDeadLetter(move.tag()))
                .numbered(move.number())
                .arrive(
                    Reply.Arrival.taken(move.arrival().sequence()), losses, stores.stateMillis());
          };
      long sequence = stream.sequenceOf(subject, move.number());
      if (memo == null
          || stores.entry(subject, sequence) != null
          || memo.broughtBy().arrivedAs(stream, subject, move.number())) {
        changeIfLive(subject, sequence, change, marked);
        return;
      }
      var moved = new MessageRecord().clear(memo.tag());
      change.accept(moved);
      // It may have come again while that shard was silent.
      Consumer<Boolean> noted =
          sure -> {
            if (!sure || isOver()) marked.accept(false);
            else changeIfLive(subject, memo.broughtBy().arrivalIn(stream, subject), change, marked);
          };
      shard.strandedLeases().movedOn(subject, memo.broughtBy(), moved, noted);
    }

    private void changeIfLive(
        long subject, long sequence, Consumer<MessageRecord> change, Consumer<Boolean> marked) {
      var view = shard.views().get(subject);
      var entry = stores.entry(subject, sequence);
      if (view == null || entry == null || view.stateOf(sequence) == null) {
        marked.accept(!shard.views().isLoading(subject));
        return;
      }
      var record = new MessageRecord();
      if (!stores.read(subject, sequence, record)) record.clear(entry.tag());
      change.accept(record);
      stores.put(
          subject,
          sequence,
          record,
          Replica.NO_DEADLINE,
          WriteListener.of(outcome -> marked.accept(outcome instanceof WriteOutcome.Written)));
    }
  }
}
