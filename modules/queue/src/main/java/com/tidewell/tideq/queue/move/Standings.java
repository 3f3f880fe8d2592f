package com.tidewell.tideq.queue.move;

import static java.util.stream.Stream.concat;
import static java.util.stream.Stream.iterate;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Call.ListMoves.Which;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Arrival;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.ShardExchange;
import com.tidewell.tideq.queue.recovery.LossNotes;
import com.tidewell.tideq.queue.recovery.StrandedLease;
import com.tidewell.tideq.queue.retry.LookUps;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Profile;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.raft.StateMachine;
import com.tidewell.tideq.stream.Inbox;
import com.tidewell.tideq.stream.Stream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Tells a source how its moves stand at this shard. One that a loss has taken from the stream is
 * absent, and will be made again, unless anything shows that its message has ended or moved on.
 */
public final class Standings {
  private static final int LISTED_MOVES = 1024;

  /** A floor may have passed a move that a loss undid, so none counts for a forwarded one. */
  static final long AFTER_EVERY_FLOOR = Long.MAX_VALUE;

  /** A lost message: its place in the call, its move to this shard, and its next move. */
  private record Forward(int index, Call.Sought lost, Call.Sought move) {}

  private final Shard shard;
  private final Stores stores;
  private final Stream stream;

  public Standings(Shard shard) {
    this.shard = shard;
    stores = shard.stores();
    stream = stores.stream();
  }

  /**
   * A move that may never have come is absent only once no attempt at it is under way here. The
   * write dates that answer.
   */
  public void find(ShardExchange exchange, Call.FindMoves call) {
    Runnable judge = () -> judge(exchange, call);
    long subject = exchange.subject();
    Runnable write =
        () -> stream.fence(subject, LookUps.BELOW_EVERY_FENCE, exchange.ifDone(_ -> judge.run()));
    if (call.moves().stream().allMatch(move -> move.sequence() != 0))
      stream.replica().barrier(exchange.ifSure(judge));
    else shard.doorstep().clear(subject, exchange.ifSure(write));
  }

  public void list(ShardExchange exchange, Call.ListMoves call) {
    stream.replica().barrier(exchange.ifSure(() -> answerPage(exchange, call)));
  }

  private void judge(ShardExchange exchange, Call.FindMoves call) {
    if (!shard.leads() || shard.views().areSuspended() || shard.recall().isListing()) {
      exchange.retry();
      return;
    }
    var channel = Arrivals.channel(call.source(), exchange);
    var arrivals = new ArrayList<Arrival>();
    var forwards = new LinkedHashMap<Part, List<Forward>>();
    var record = new MessageRecord();
    for (var move : call.moves()) {
      var arrival = standing(channel, call.losses(), move);
      if (arrival.isAbsent()
          && stores.read(exchange.subject(), move.sequence(), record)
          && record.isForwarded()) {
        var next = MoveCalls.sought(record);
        forwards
            .computeIfAbsent(record.target(), _ -> new ArrayList<>())
            .add(new Forward(arrivals.size(), move, next));
      }
      arrivals.add(arrival);
    }
    var answer = Arrivals.reply(stream, arrivals);
    Gather.<Map.Entry<Part, List<Forward>>, Boolean>all(
        forwards.entrySet(),
        (each, heard) -> follow(exchange, each.getKey(), each.getValue(), arrivals, heard),
        heard -> {
          if (heard.contains(false)) exchange.refuse(Refusal.UNAVAILABLE);
          else exchange.answer(answer);
        });
  }

  /** A lost move stands as the next one does, so its source keeps the body until that settles. */
  private void follow(
      ShardExchange exchange,
      Part next,
      List<Forward> forwards,
      List<Arrival> arrivals,
      Consumer<Boolean> heard) {
    shard.recall().noteFollowed();
    var sought = forwards.stream().map(Forward::move).toList();
    shard
        .courier()
        .call(
            next,
            new Call.FindMoves(shard.part(exchange.subject()), AFTER_EVERY_FLOOR, sought),
            reply -> {
              if (reply instanceof Reply.Moves found) {
                for (int i = 0; i < forwards.size(); i++) {
                  var lost = forwards.get(i).lost;
                  arrivals.set(
                      forwards.get(i).index, asItsNext(found.arrivals().get(i), lost.sequence()));
                }
              }
              heard.accept(reply instanceof Reply.Moves);
            });
  }

  /** How a move stands whose message had that number here, given how its next one does. */
  static Arrival asItsNext(Arrival next, long sequence) {
    return next.isAbsent() || next.isSettled() ? next : Arrival.taken(sequence);
  }

  private Arrival standing(Inbox.Channel channel, long sourceLosses, Call.Sought move) {
    var row = stream.inbox().find(channel, move.number());
    if (row != null) return standing(row);
    boolean hasEnded =
        stream.inbox().isForgotten(channel, sourceLosses, move.number())
            || hadEnded(shard, channel.subject(), move.sequence())
            || shard.recall().endedArrivals().include(channel, move.number());
    return hasEnded ? Arrival.SETTLED : Arrival.ABSENT;
  }

  /** Whether a lost arrival's message was deleted or purged, or has gone with its queue. */
  public static boolean hadEnded(Shard shard, long subject, long sequence) {
    return LossNotes.hadEnded(shard.stores(), subject, sequence)
        || wentWithItsQueue(shard, subject, sequence);
  }

  private static boolean wentWithItsQueue(Shard shard, long subject, long sequence) {
    if (sequence == 0) return false;
    var stores = shard.stores();
    // An orphan has a profile, and may be given back.
    boolean isDeleted =
        stores.stream().isSealed(subject)
            || (Arrivals.isNoQueue(shard, subject) && stores.profile(subject).equals(Profile.NONE));
    if (!isDeleted) return false;
    var record = new MessageRecord();
    return !stores.read(subject, sequence, record) || !record.isForwarded();
  }

  /** Every replica is a copy of the last loss's survivor, so all have what came before that. */
  private Arrival standing(Inbox.Row row) {
    long subject = row.channel().subject();
    boolean isSettled =
        row.index() <= stream.replica().heldByAll()
            || row.sequence() >>> StateMachine.LEAP_BITS < stream.losses()
            || stream.isReleased(subject, row.sequence());
    return isSettled ? Arrival.SETTLED : Arrival.taken(row.sequence());
  }

  private void answerPage(ShardExchange exchange, Call.ListMoves call) {
    boolean isOfNotes = call.which() != Which.HELD;
    boolean needsViews = isOfNotes && stream.replica().lossesAccepted() > 0;
    if (!shard.leads()
        || (needsViews && !shard.views().areAllLoaded())
        || (isOfNotes && shard.recall().isListingHeld())
        || !shard.recall().endedArrivals().areRead()) {
      exchange.retry();
      return;
    }
    var moves = isOfNotes ? lostMoves(call) : heldMoves(call);
    // Not a refusal, which the router would repeat for seconds while that shard's clients wait.
    boolean isWhole = !shard.recall().mayAddTo(call.which());
    exchange.answer(new Reply.TakenMoves(moves, stream.replica().lossesAccepted(), isWhole));
  }

  private static boolean isListed(StrandedLease note, Call.ListMoves call) {
    if (call.which() == Which.GAPS) return note.isGap();
    return note.isWaiting()
        && note.move().isKnown()
        && !note.move().isCopy()
        && note.move().source().shard() == call.sourceShard();
  }

  /** A gap has no source to keep a memo for, and gives its own move in that place. */
  private static Bytes memo(StrandedLease note, Which which) {
    var move = note.move();
    if (which == Which.GAPS) return new Encoder(40).value(move).toBytes();
    return new MoveMemo(Tag.ofRedriven(note.lease().tag()), move.before(), move.skipped(), null)
        .toBytes();
  }

  private List<Reply.TakenMove> lostMoves(Call.ListMoves call) {
    if (stream.losses() == 0) return List.of();
    return Arrays.stream(shard.views().loadedSubjects())
        .filter(subject -> subject >= call.afterTarget())
        .sorted()
        .mapToObj(subject ->
            StrandedLease.after(
                stores, subject, subject == call.afterTarget() ? call.afterNumber() : 0))
        .flatMap(first ->
            iterate(
                first,
                Objects::nonNull,
                note -> StrandedLease.after(stores, note.subject(), note.sequence())))
        .filter(note -> isListed(note, call))
        .limit(LISTED_MOVES)
        .map(note ->
            new Reply.TakenMove(
                note.move().source().subject(),
                note.subject(),
                note.move().number(),
                Arrival.taken(note.sequence()),
                note.lease().tag(),
                memo(note, call.which())))
        .toList();
  }

  private List<Reply.TakenMove> heldMoves(Call.ListMoves call) {
    var after = new Inbox.Channel(call.sourceShard(), call.afterSource(), call.afterTarget());
    var ended = shard.recall().endedArrivals().movesAfter(after, call.afterNumber(), LISTED_MOVES);
    var held =
        stream.inbox().rowsAfter(after, call.afterNumber(), LISTED_MOVES).stream()
            .filter(row -> row.channel().group() == call.sourceShard())
            .map(row ->
                new Reply.TakenMove(
                    row.channel().source(),
                    row.channel().subject(),
                    row.number(),
                    standing(row),
                    row.tag(),
                    row.memo()));
    return concat(held, ended.stream())
        .sorted(
            Comparator.comparingLong(Reply.TakenMove::source)
                .thenComparingLong(Reply.TakenMove::target)
                .thenComparingLong(Reply.TakenMove::number))
        .limit(LISTED_MOVES)
        .toList();
  }
}
