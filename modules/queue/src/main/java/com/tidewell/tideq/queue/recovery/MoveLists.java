package com.tidewell.tideq.queue.recovery;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Call.ListMoves.Which;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.store.MoveId;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.store.Tag;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Pages through other shards' lists for one leader's {@link Recall}, and acts on what they say. */
final class MoveLists {
  private static final long POLL_MILLIS = 20;

  private final Shard shard;
  private final Stores stores;
  private final MoveGaps gaps;
  private final BooleanSupplier isOver;
  private final Runnable onSearch;
  private final RecalledMoves recalled;

  /** The subjects that may hold a copy under another serial number than its move names. */
  private final LongSet suspects = new LongLinkedOpenHashSet();

  private boolean isSearchDue;
  private boolean hasGaps;
  private boolean hasGapsOfCopies;

  MoveLists(Shard shard, MoveGaps gaps, BooleanSupplier isOver, Runnable onSearch) {
    this.shard = shard;
    this.gaps = gaps;
    this.isOver = isOver;
    this.onSearch = onSearch;
    stores = shard.stores();
    recalled = new RecalledMoves(shard, isOver, this::suspect);
  }

  boolean isSearchDue() {
    return isSearchDue;
  }

  /** Gives whether it has had the whole list. */
  void hear(int other, Which which, Consumer<Boolean> heard) {
    list(other, firstPage(which), heard);
  }

  Call.ListMoves firstPage(Which which) {
    return new Call.ListMoves(shard.part(0).shard(), which, 0, 0, 0);
  }

  private Call.ListMoves pageAfter(Reply.TakenMove last, Which which) {
    long number = which == Which.HELD ? last.number() : last.arrival().sequence();
    // The rows of a topic's copies are no moves.
    if (which == Which.HELD && Tag.isCopy(last.tag())) number = Long.MAX_VALUE;
    return new Call.ListMoves(shard.part(0).shard(), which, last.source(), last.target(), number);
  }

  private void list(int other, Call.ListMoves call, Consumer<Boolean> heard) {
    shard
        .courier()
        .call(
            new Part(other, 0),
            call,
            reply -> {
              if (isOver.getAsBoolean() || !(reply instanceof Reply.TakenMoves page))
                heard.accept(false);
              else if (!page.moves().isEmpty()) take(other, call.which(), page, heard);
              else heard.accept(page.isWhole());
            });
  }

  private void take(int other, Which which, Reply.TakenMoves page, Consumer<Boolean> heard) {
    Consumer<Boolean> heardRest = isWhole -> heard.accept(isWhole && page.isWhole());
    Consumer<Boolean> taken =
        isSure -> {
          if (isOver.getAsBoolean()) heard.accept(false);
          else if (isSure) list(other, pageAfter(page.moves().getLast(), which), heardRest);
          else stores.loop().schedule(POLL_MILLIS, () -> take(other, which, page, heard));
        };
    long lossesSurvived = which == Which.LOST ? 0 : page.losses();
    if (isOver.getAsBoolean()) heard.accept(false);
    else if (which == Which.GAPS) noteGaps(other, page.moves(), taken);
    else
      Gather.<Reply.TakenMove, Boolean>all(
          page.moves(),
          (move, marked) -> recalled.mark(other, move, lossesSurvived, marked),
          marked -> taken.accept(!marked.contains(false)));
  }

  private void suspect(long subject) {
    suspects.add(subject);
    isSearchDue = true;
  }

  private void noteGaps(int other, List<Reply.TakenMove> listed, Consumer<Boolean> noted) {
    // An earlier leader may have noted them, and not have searched.
    isSearchDue |= !hasGaps;
    hasGaps = true;
    var heard = listed.stream().map(each -> gapOf(other, each)).toList();
    if (!hasGapsOfCopies && heard.stream().anyMatch(gap -> MoveId.mayBeOfACopy(gap.message()))) {
      hasGapsOfCopies = true;
      isSearchDue = true;
    }
    gaps.add(heard, () -> isSearchDue = true, noted);
  }

  private static MoveGaps.Gap gapOf(int other, Reply.TakenMove listed) {
    var arrival = MoveId.decode(new Decoder(listed.memo()));
    return new MoveGaps.Gap(arrival.message(), arrival.count(), new Part(other, listed.target()));
  }

  void searchIfDue(Runnable next) {
    if (!isSearchDue) {
      next.run();
      return;
    }
    Consumer<Boolean> searched =
        isWhole -> {
          isSearchDue = !isWhole;
          next.run();
        };
    onSearch.run();
    long[] subjects = hasGaps ? shard.views().loadedSubjects() : suspects.toLongArray();
    LongPredicate readsCopies = subject -> hasGapsOfCopies || suspects.contains(subject);
    new StaleSearch(shard, gaps, subjects, readsCopies, isOver, searched).start();
  }
}
