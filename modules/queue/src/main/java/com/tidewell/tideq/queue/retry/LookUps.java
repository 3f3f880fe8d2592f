package com.tidewell.tideq.queue.retry;

import com.google.common.collect.Lists;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.queue.ShardExchange;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.support.SequenceSet;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.state.StateStore;
import com.tidewell.tideq.stream.Stream;
import com.tidewell.tideq.stream.StreamOutcome;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a part did under a dedup key. The stream answers a known key before it looks at its
 * fence, so a write with a version below every fence is a look-up, ordered with all other writes.
 */
public final class LookUps {
  public static final long BELOW_EVERY_FENCE = 0;
  private static final Stream.Draft NO_MESSAGE = new Stream.Draft(0, Bytes.EMPTY);

  private static final StreamOutcome BARRED = new StreamOutcome.Done(0, true);

  /** Keeps one search from holding up its loop. */
  private static final int MOST_RECORDS_READ = 4_096;

  private final Stream stream;

  public LookUps(Stream stream) {
    this.stream = stream;
  }

  public static Stream.Key streamKey(DedupKey key) {
    return new Stream.Key(key.high(), key.low(), key.attempt());
  }

  public static Stream.@Nullable Key streamKeyIfAny(@Nullable DedupKey key) {
    return key == null ? null : streamKey(key);
  }

  /** A deleted queue answers only a caller that has no route, and so knows that it is gone. */
  public void findSends(ShardExchange exchange, Call.FindSends call, Stream.Arrival arrival) {
    var keys =
        call.keys().stream().map(key -> new Stream.Keyed(streamKey(key), NO_MESSAGE)).toList();
    boolean isOfFormer = exchange.version() == 0 && stream.isSealed(exchange.subject());
    LongConsumer lookUp =
        deadlineMillis ->
            stream.append(
                exchange.subject(),
                BELOW_EVERY_FENCE,
                keys,
                arrival,
                deadlineMillis,
                outcomes -> {
                  if (isOfFormer) answer(exchange, Lists.transform(outcomes, LookUps::asLookUp));
                  else if (mayBeLost(exchange, call.keys(), outcomes))
                    exchange.refuse(Refusal.KEY_MAY_BE_LOST);
                  else answer(exchange, outcomes);
                });
    if (isOfFormer) lookUp.accept(exchange.streamDeadlineMillis());
    else onceFenced(exchange, lookUp);
  }

  /** Whether a key that was not found may have gone with a loss. */
  private static boolean mayBeLost(
      ShardExchange exchange, List<DedupKey> keys, List<StreamOutcome> outcomes) {
    return exchange.isOpen()
        && IntStream.range(0, keys.size())
            .filter(i -> outcomes.get(i) == StreamOutcome.Refused.STALE_VERSION)
            .anyMatch(i ->
                exchange.shard().recall().mayLackKey(exchange.subject(), keys.get(i).attempt()));
  }

  /** While a loss may have taken keys, a filter would call them absent. */
  public void readKeys(ShardExchange exchange, Call.ReadKeys call) {
    long subject = exchange.subject();
    var page =
        exchange.shard().recall().mayLackKey(subject, AttemptTag.ANY)
            ? null
            : stream.keyPage(subject, exchange.version(), call.mostKeys(), call.fromByte());
    exchange.answer(
        page == null
            ? Reply.Keys.none(stream.losses())
            : new Reply.Keys(stream.losses(), page.scope(), page.filterBytes(), page.bits()));
  }

  public void confirmKeys(ShardExchange exchange) {
    stream
        .replica()
        .barrier(exchange.ifSure(() -> exchange.answer(Reply.Keys.none(stream.losses()))));
  }

  /** A deleted queue can be asked too. */
  public void findPurge(ShardExchange exchange, Call.FindPurge call) {
    LongConsumer lookUp =
        deadlineMillis ->
            stream.mark(
                exchange.subject(),
                BELOW_EVERY_FENCE,
                streamKey(call.key()),
                streamKeyIfAny(call.byName()),
                /* mayBegin= */ false,
                Long.MAX_VALUE,
                deadlineMillis,
                outcome -> answer(exchange, List.of(asLookUp(outcome))));
    if (stream.isSealed(exchange.subject())) lookUp.accept(exchange.streamDeadlineMillis());
    else onceFenced(exchange, lookUp);
  }

  private static StreamOutcome asLookUp(StreamOutcome write) {
    if (write == StreamOutcome.Refused.LOCKED_OUT) return BARRED;
    return write == StreamOutcome.Refused.SEALED ? StreamOutcome.Refused.STALE_VERSION : write;
  }

  /** A write, since a barrier would not wait for an earlier move that is still uncommitted. */
  public void findArrivals(ShardExchange exchange, Call.FindArrivals call) {
    long subject = exchange.subject();
    stream.fence(
        subject,
        BELOW_EVERY_FENCE,
        exchange.ifDone(_ ->
            exchange.answer(
                new Reply.Arrivals(
                    stream.lastNumber(subject, call.sourceSubject()),
                    stream.replica().appliedTimeMillis()))));
  }

  /**
   * What an attempt has claimed is in the state store, and needs no write to be found. A quorum
   * confirms the answer, since a deposed leader lacks its successor's claims.
   */
  public static void findClaim(ShardExchange exchange, Call.FindClaim call) {
    exchange.awaitEarlierClaims(() ->
        exchange.enter(_ ->
            exchange.confirmState(view -> {
              var held = new LongArrayList();
              view.heldBy(call.attempt(), held);
              long first = held.isEmpty() ? Reply.Found.NOTHING : held.getLong(0);
              if (held.isEmpty() && call.isOfAnyAge()) first = searchRecords(view, call.attempt());
              exchange.answer(new Reply.Found(List.of(first)));
            })));
  }

  /**
   * Answers a removal whose serial number the stream does not know. A record outlasts its message's
   * epoch, so those before the oldest known epoch are searched for the call's stamp.
   */
  public static void findRemoval(ShardExchange exchange, long stamp) {
    findRemovalAfter(exchange, stamp, 0);
  }

  private static void findRemovalAfter(ShardExchange exchange, long stamp, long after) {
    var stores = exchange.shard().stores();
    long subject = exchange.subject();
    var record = new MessageRecord();
    long sequence = after;
    for (int read = 0; read < MOST_RECORDS_READ; read++) {
      sequence = stores.state().keyAfter(Spaces.messages(subject), sequence);
      if (sequence == StateStore.NO_KEY || stores.stream().serial(subject, sequence) != sequence) {
        exchange.answer(new Reply.Removal(Reply.Removal.Outcome.FORGOTTEN));
        return;
      }
      if (stores.read(subject, sequence, record) && record.changes().include(stamp)) {
        exchange.answer(new Reply.Removal(Reply.Removal.Outcome.DONE));
        return;
      }
    }
    if (stores.stateMillis() > exchange.stateDeadlineMillis()) {
      exchange.refuse(Refusal.UNAVAILABLE);
      return;
    }
    long last = sequence;
    stores
        .loop()
        .schedule(
            1,
            () ->
                exchange.enter(
                    _ -> exchange.confirmBoth(_ -> findRemovalAfter(exchange, stamp, last))));
  }

  /** The first message outside the index that the attempt holds, or that was left unread. */
  private static long searchRecords(QueueView view, long attempt) {
    long next = view.nextUnindexed(0);
    for (int read = 0; next != SequenceSet.NONE; read++) {
      if (read == MOST_RECORDS_READ || view.isHeldBy(attempt, next)) return next;
      next = view.nextUnindexed(next + 1);
    }
    return Reply.Found.NOTHING;
  }

  /** A subject has a view only after its fence has committed. */
  private static void onceFenced(ShardExchange exchange, LongConsumer write) {
    exchange.enterWithoutExpiry(_ -> write.accept(exchange.streamDeadlineMillis()));
  }

  private static void answer(ShardExchange exchange, List<StreamOutcome> outcomes) {
    var sequences = new ArrayList<Long>(outcomes.size());
    for (var outcome : outcomes) {
      if (outcome instanceof StreamOutcome.Done original) {
        Invariant.check(original.duplicate(), "a look-up wrote to subject %d", exchange.subject());
        sequences.add(original.sequence());
      } else if (outcome == StreamOutcome.Refused.STALE_VERSION) {
        sequences.add(Reply.Found.NOTHING);
      } else {
        exchange.fail(outcome);
        return;
      }
    }
    exchange.answer(new Reply.Found(sequences));
  }
}
