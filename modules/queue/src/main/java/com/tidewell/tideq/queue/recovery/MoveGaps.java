package com.tidewell.tideq.queue.recovery;

import com.google.common.collect.Multimaps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.MoveId;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.state.StateStore;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The whole cluster's gaps, as a {@link Recall} has heard them. A gap is a lost stay of which it is
 * known where the message went next, but not where it had come from. Any copy of that message with
 * fewer moves is stale. It moves straight to the nearest gap, whose {@link StrandedLease} leads it
 * on. It is never just dropped, since it may have the last body. A gap takes any number of copies,
 * and all leave it under one number.
 *
 * <p>There can be one for each lost move, so they are notes in the state store, in a hash table by
 * message.
 */
final class MoveGaps {
  /** The last is always among them. Any later gap is right, and a near one only keeps more IDs. */
  private static final int MOST_OF_A_MESSAGE = 16;

  private static final int FORGOTTEN_AT_ONCE = 256;
  private static final Comparator<Gap> ORDER =
      Comparator.comparingLong(Gap::message)
          .thenComparingInt(Gap::count)
          .thenComparingInt(gap -> gap.queue.shard())
          .thenComparingLong(gap -> gap.queue.subject());

  /** The message came to that queue by its move with that {@link MoveId#count}. */
  record Gap(long message, int count, Part queue) implements Encodable {
    static Gap decode(Decoder in) {
      return new Gap(in.fixed64(), in.smallNumber(), Part.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      out.fixed64(message).number(count).value(queue);
    }

    /** Begins the move of a copy with that count to here. As a dead letter it keeps its ID. */
    @CanIgnoreReturnValue
    MessageRecord lead(MessageRecord copy, int copyCount) {
      return copy.recallMove(queue, /* isRedrive= */ false).skipping(count - copyCount - 1);
    }
  }

  private record Note(long revision, List<Gap> gaps) {}

  private final Stores stores;
  private final long losses;

  /** The recall's, for that count of losses. */
  MoveGaps(Stores stores, long losses) {
    this.stores = stores;
    this.losses = losses;
  }

  /** The nearest one with a higher count, or null. */
  @Nullable Gap after(long message, int count) {
    return read(Spaces.gapsKey(message, losses)).gaps.stream()
        .filter(gap -> gap.message == message && gap.count > count)
        .findFirst()
        .orElse(null);
  }

  /** Calls {@code ifNew} at once if they add anything. False means "not known". */
  void add(List<Gap> heard, Runnable ifNew, Consumer<Boolean> done) {
    var byKey = Multimaps.index(heard, gap -> Spaces.gapsKey(gap.message, losses));
    Gather.<Long, Boolean>all(
        byKey.keySet(),
        (key, noted) -> {
          var note = read(key);
          var merged = merge(note.gaps, byKey.get(key));
          if (merged.equals(note.gaps)) {
            noted.accept(true);
            return;
          }
          ifNew.run();
          stores.putNote(0, key, note.revision, out -> out.list(merged), ifWritten(noted));
        },
        noted -> done.accept(!noted.contains(false)));
  }

  /** Removes some notes, of any loss, and gives whether none is left. */
  static void forgetSome(Stores stores, Consumer<Boolean> done) {
    var state = stores.state();
    LongUnaryOperator next = key -> state.keyAfter(Spaces.SHARD, key);
    var keys =
        LongStream.iterate(next.applyAsLong(Spaces.GAPS), key -> key != StateStore.NO_KEY, next)
            .limit(FORGOTTEN_AT_ONCE)
            .boxed()
            .toList();
    Gather.<Long, Boolean>all(
        keys,
        (key, retired) ->
            stores.retireNote(
                0, key, state.read(Spaces.SHARD, key, new Decoder()), ifWritten(retired)),
        _ -> done.accept(keys.isEmpty()));
  }

  private static List<Gap> merge(List<Gap> known, List<Gap> heard) {
    var all = Stream.concat(known.stream(), heard.stream()).distinct().sorted(ORDER).toList();
    var kept = new ArrayList<Gap>();
    for (var own : Multimaps.asMap(Multimaps.index(all, Gap::message)).values()) {
      kept.addAll(own.subList(0, Math.min(own.size(), MOST_OF_A_MESSAGE) - 1));
      kept.add(own.getLast());
    }
    return kept;
  }

  private Note read(long key) {
    var in = new Decoder();
    long revision = stores.state().read(Spaces.SHARD, key, in);
    return new Note(revision, revision == 0 ? List.of() : in.list(Gap::decode));
  }

  private static WriteListener ifWritten(Consumer<Boolean> done) {
    return WriteListener.of(outcome -> done.accept(outcome instanceof WriteOutcome.Written));
  }
}
