package com.tidewell.tideq.queue.legacy;

import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.recovery.LossNotes;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import com.tidewell.tideq.stream.Stream;
import com.tidewell.tideq.stream.StreamOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts messages back into one subject, if a loss has undone their moves from before version 7. Such
 * a move finishes its record as it arrives, so the sweeper would release the only body left.
 *
 * <p>If {@link FormerHandovers} finds any, the stream takes over the knowledge of what has ended:
 *
 * <ol>
 *   <li>All other messages that have ended are released.
 *   <li>The {@link HandoverTimes} are dropped, and then the undone moves' records are retired.
 *   <li>The space is reopened, so every body with no record is a waiting message again.
 * </ol>
 *
 * <p>Invariant: a message that stays away is always ended in at least one store, so the steps may
 * be cut short and begun again. A {@code SubjectRepair} must follow.
 */
final class FormerMoveRepair implements Stream.Visitor {
  private static final Logger LOG = LoggerFactory.getLogger(FormerMoveRepair.class);
  private static final int PAGE_MESSAGES = 128;

  private final BooleanSupplier isDue;
  private final Stores stores;
  private final long subject;
  private final FormerHandovers handovers;
  private final Consumer<Boolean> done;
  private final MessageRecord record = new MessageRecord();
  private final List<Long> undone = new ArrayList<>();
  private final List<Stream.Range> ended = new ArrayList<>();
  private int visited;
  private long lastVisited;

  FormerMoveRepair(BooleanSupplier isDue, Shard shard, long subject, Consumer<Boolean> done) {
    this.isDue = isDue;
    this.subject = subject;
    this.done = done;
    stores = shard.stores();
    handovers = new FormerHandovers(stores, shard.courier(), LossNotes.recoveryMillis(stores));
  }

  void start() {
    searchAfter(0);
  }

  private void searchAfter(long after) {
    var next = stores.entryAfter(subject, after);
    if (next == null
        || next.sequence() > handovers.lastMoved(subject)
        || stores.profile(subject).dropped()) {
      done.accept(true);
      return;
    }
    readPage(
        after,
        () -> {
          if (undone.isEmpty()) searchAfter(lastVisited);
          else releaseAfter(0);
        });
  }

  private void releaseAfter(long after) {
    readPage(
        after,
        () -> {
          var goOn = then(() -> releaseAfter(lastVisited));
          if (visited == 0) handovers.forgetTimes(subject, then(() -> retireAfter(0)));
          else if (ended.isEmpty()) goOn.accept(true);
          else
            stores.release(
                List.copyOf(ended), outcome -> goOn.accept(outcome instanceof StreamOutcome.Done));
        });
  }

  private void retireAfter(long after) {
    readPage(
        after,
        () -> {
          var goOn = then(() -> retireAfter(lastVisited));
          if (visited == 0) reopen();
          else
            Gather.<Long, Boolean>all(
                List.copyOf(undone), this::retire, all -> goOn.accept(!all.contains(false)));
        });
  }

  private void readPage(long after, Runnable next) {
    undone.clear();
    ended.clear();
    visited = 0;
    stores.stream().scan(subject, after, this);
    if (handovers.hasQuestions()) {
      var again = then(() -> readPage(after, next));
      handovers.ask(heard -> {
        if (!heard)
          LOG.atWarn()
              .addKeyValue("source", subject)
              .log(
                  "A recovery waits for a shard that took moves before the upgrade. Recover it too");
        again.accept(heard);
      });
    } else {
      stores.loop().inBackground(() -> then(next).accept(true));
    }
  }

  @Override
  public boolean visit(long sequence, long timeMillis, long tag, int bodyBytes) {
    if (hasEnded(sequence)) {
      if (handovers.mayBeUndone(subject, sequence)) undone.add(sequence);
      else ended.add(new Stream.Range(subject, sequence, sequence));
    }
    lastVisited = sequence;
    return ++visited < PAGE_MESSAGES;
  }

  private boolean hasEnded(long sequence) {
    long space = Spaces.messages(subject);
    stores.read(subject, sequence, record);
    return !record.isPinned()
        && (record.isFinished()
            || sequence <= stores.state().floor(space).key()
            || stores.state().retiredAfter(space, sequence - 1) == sequence);
  }

  private void retire(long sequence, Consumer<Boolean> retired) {
    if (stores.read(subject, sequence, record))
      stores.retire(subject, sequence, record.revision(), ifWritten(retired));
    else retired.accept(true);
  }

  private void reopen() {
    LOG.atInfo()
        .addKeyValue("source", subject)
        .log("Messages go back to their source, since their moves before the upgrade were lost");
    var both = new Gather<Boolean>(2, all -> done.accept(!all.contains(false)));
    long released = Stores.position(stores.stream().replica());
    stores.state().reopen(Spaces.messages(subject), released, ifWritten(both.slot(0)));
    handovers.forgetUndone(subject, both.slot(1));
  }

  private Consumer<Boolean> then(Runnable next) {
    return sure -> {
      if (sure && isDue.getAsBoolean()) next.run();
      else done.accept(false);
    };
  }

  private static WriteListener ifWritten(Consumer<Boolean> sure) {
    return WriteListener.of(outcome -> sure.accept(outcome instanceof WriteOutcome.Written));
  }
}
