package com.tidewell.tideq.queue.move;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.lease.ExhaustedMessages;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.queue.view.Candidate;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.state.WriteListener;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Begins the moves of messages that have used up their receives. The {@link Mover} ends them. */
public final class DeadLetters implements ExhaustedMessages {
  /** How long a message that cannot be read is left out, so that it holds up no others. */
  private static final long ASIDE_MILLIS = 1000;

  /** For so long after the catalog has been silent, no receive waits for it. */
  private static final long UNASKED_MILLIS = 2_000;

  private final Shard shard;
  private final Stores stores;
  private long asksAgainMillis = Long.MIN_VALUE;

  public DeadLetters(Shard shard) {
    this.shard = shard;
    this.stores = shard.stores();
  }

  @Override
  public boolean mayTake(Part target, MessageRecord record) {
    return !target.equals(Part.NOWHERE)
        && record.refusedBy() != target.subject()
        && !shard.names().isGone(target.subject());
  }

  @Override
  public boolean mayAskForTarget() {
    return stores.loop().nowMillis() >= asksAgainMillis;
  }

  @Override
  public void askForTarget(long subject, Consumer<@Nullable Part> done) {
    shard
        .names()
        .findDeadLetterTarget(
            subject,
            target -> {
              if (target == null) asksAgainMillis = stores.loop().nowMillis() + UNASKED_MILLIS;
              stores.loop().execute(() -> done.accept(target));
            });
  }

  @Override
  public void send(QueueView view, List<Candidate> exhausted, Part target) {
    exhausted.forEach(candidate -> view.reserve(candidate.sequence()));
    int from = 0;
    for (int next = 1; next <= exhausted.size(); next++) {
      if (next < exhausted.size()
          && view.isFifo()
          && Tag.group(exhausted.get(next).tag()) == Tag.group(exhausted.get(from).tag())) continue;
      check(view, exhausted.subList(from, next), target, 0);
      from = next;
    }
  }

  /**
   * One that came back may have done so for want of its body, and must not hold up a lane again.
   */
  private void check(QueueView view, List<Candidate> run, Part target, int index) {
    if (index == run.size()) {
      begin(view, run, target);
    } else if (!run.get(index).record.isReturned()) {
      check(view, run, target, index + 1);
    } else {
      stores.stream()
          .read(
              view.subject(),
              run.get(index).sequence(),
              body -> {
                if (body != null) {
                  check(view, run, target, index + 1);
                } else {
                  begin(view, run.subList(0, index), target);
                  setAside(view, run.subList(index, run.size()));
                }
              });
    }
  }

  /** Together, or a group's later messages could leave without its first. */
  private void begin(QueueView view, List<Candidate> run, Part target) {
    if (run.isEmpty()) return;

    stores.state().beginTogether();
    for (var candidate : run) {
      stores.put(
          view.subject(),
          candidate.sequence(),
          candidate.record.move(target, /* isRedrive= */ false),
          Replica.NO_DEADLINE,
          WriteListener.of(_ -> shard.unreserve(view, candidate.sequence())));
    }
    stores.state().endTogether();
  }

  @Override
  public void putOff(QueueView view, long sequence) {
    view.reserve(sequence);
    stores.loop().schedule(ASIDE_MILLIS, () -> shard.unreserve(view, sequence));
  }

  private void setAside(QueueView view, List<Candidate> run) {
    stores
        .loop()
        .schedule(
            ASIDE_MILLIS,
            () -> run.forEach(candidate -> shard.unreserve(view, candidate.sequence())));
  }
}
