package com.tidewell.tideq.queue.recovery;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.stream.Inbox;
import com.tidewell.tideq.stream.Stream;
import com.tidewell.tideq.stream.StreamOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Has the leader write the {@link ArrivalNotes}. The stream lists each arrival until its note has
 * committed, so a note that one leader did not write is written by the next.
 *
 * <p>Invariant: <b>in the state store's log, an arrival's note comes before its message's end.</b>
 */
public final class ArrivalNoter implements Stream.Listener {
  private static final long RETRY_MILLIS = 20;
  private static final long CLEAR_MILLIS = 200;

  private final Shard shard;
  private final Stores stores;
  private final Inbox inbox;
  private final ArrivalNotes notes;

  // Indexes of the stream's log.
  private long proposedThrough;
  private long writtenThrough;

  private boolean isBehind;
  private boolean isWriteDue;
  private boolean isClearingDue;

  public ArrivalNoter(Shard shard) {
    this.shard = shard;
    stores = shard.stores();
    inbox = stores.stream().inbox();
    notes = new ArrivalNotes(shard);
  }

  /** This replica has begun to lead. */
  public void promoted() {
    notes.promoted();
    reloaded();
  }

  @Override
  public void reloaded() {
    proposedThrough = 0;
    writtenThrough = 0;
    writeNew();
  }

  @Override
  public void appended(long subject, long sequence, long timeMillis, long tag, int bodyBytes) {}

  /** An earlier leader may have shown the message, so its end can come at any moment. */
  @Override
  public void arrived(boolean isAwaited) {
    if (!isAwaited) writeNew();
    else if (!isWriteDue) writeAfter(0);
  }

  /** A batch is about to be appended. */
  public void expect() {
    if (!inbox.listsUnnoted()) inbox.clearUnnoted(0, _ -> {});
  }

  /** Before version 9 only the batch's caller knows what it has brought, and tries once. */
  public void noteUnlisted(
      Inbox.Channel channel, Call.Move batch, List<Call.Moved> sent, List<StreamOutcome> outcomes) {
    if (inbox.listsUnnoted() || !shard.leads()) return;
    var arrivals = new ArrayList<Inbox.Arrival>();
    for (int i = 0; i < outcomes.size(); i++) {
      if (outcomes.get(i) instanceof StreamOutcome.Done stored && !stored.duplicate()) {
        long number = ArrivalNotes.numberOf(batch, sent.get(i));
        arrivals.add(new Inbox.Arrival(0, channel, batch.inOrder(), number, stored.sequence()));
      }
    }
    notes.add(arrivals, _ -> {});
  }

  boolean isBehind() {
    return isBehind;
  }

  /** Whether a note has failed, so that none of that queue's messages may end for now. */
  boolean isBehind(long subject) {
    return isBehind && stores.profile(subject).arrivalsFrom() != 0;
  }

  /** Gives true once every arrival so far has its note. False means "not known". */
  public void awaitNotes(Consumer<Boolean> done) {
    var unwritten = inbox.unnotedAfter(writtenThrough);
    if (unwritten.isEmpty()) done.accept(true);
    else notes.add(unwritten, done);
  }

  private void writeAfter(long delayMillis) {
    isWriteDue = true;
    Runnable write =
        () -> {
          isWriteDue = false;
          writeNew();
        };
    if (delayMillis == 0) stores.loop().execute(write);
    else stores.loop().schedule(delayMillis, write);
  }

  private void writeNew() {
    if (!shard.leads()) return;
    long after = proposedThrough;
    var arrivals = inbox.unnotedAfter(after);
    if (arrivals.isEmpty()) {
      setBehind(isBehind && after > writtenThrough);
      return;
    }
    long through = arrivals.getLast().index();
    proposedThrough = through;
    notes.add(arrivals, isWritten -> ended(isWritten && after <= writtenThrough, through));
  }

  private void ended(boolean isWhole, long through) {
    setBehind(!isWhole);
    if (isWhole) {
      writtenThrough = Math.max(writtenThrough, through);
      clearSoon();
    } else {
      proposedThrough = writtenThrough;
      if (!isWriteDue) writeAfter(RETRY_MILLIS);
    }
  }

  private void setBehind(boolean behind) {
    if (behind == isBehind) return;
    isBehind = behind;
    shard.gate().review();
  }

  private void clearSoon() {
    if (isClearingDue) return;
    isClearingDue = true;
    stores
        .loop()
        .schedule(
            CLEAR_MILLIS,
            () -> {
              isClearingDue = false;
              if (shard.leads()) inbox.clearUnnoted(writtenThrough, _ -> {});
            });
  }
}
