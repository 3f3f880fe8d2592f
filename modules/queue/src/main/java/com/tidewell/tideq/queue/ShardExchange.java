package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.queue.call.Operation;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.stream.StreamOutcome;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A rare call. It is used once, and its steps are closures that take and give records. */
public final class ShardExchange extends Operation {
  private final Shard shard;
  private final Consumer<ShardExchange> firstStep;
  private final long arrivedMillis;
  private Consumer<QueueView> nextStep = _ -> {};

  ShardExchange(Shard shard, long arrivedMillis, Consumer<ShardExchange> firstStep) {
    this.shard = shard;
    this.arrivedMillis = arrivedMillis;
    this.firstStep = firstStep;
  }

  public Shard shard() {
    return shard;
  }

  /** A purge's, in log time. See {@link com.tidewell.tideq.api.CallHead#arrivedMillis}. */
  long arrivedMillis() {
    return shard.stores().toLogMillis(arrivedMillis);
  }

  /** The hold is never released, so that closures need none of their own. */
  @Override
  public void start() {
    hold();
    firstStep.accept(this);
  }

  @Override
  public void entered(QueueView view) {
    nextStep.accept(view);
  }

  @Override
  public void confirmed(QueueView view) {
    nextStep.accept(view);
  }

  @Override
  public void recycle() {}

  /** Does nothing once the call has ended. */
  public void answer(Reply reply) {
    if (isOpen()) reply(SerialNumbers.addTo(reply, shard().stores().stream(), subject()));
  }

  /** The next step after a write to the stream, which takes the sequence number that it gave. */
  public Consumer<StreamOutcome> ifDone(LongConsumer next) {
    return outcome -> {
      if (outcome instanceof StreamOutcome.Done written) {
        markWritten();
        next.accept(written.sequence());
      } else {
        fail(outcome);
      }
    };
  }

  public void enter(Consumer<QueueView> next) {
    nextStep = next;
    enter();
  }

  public void enterWithoutExpiry(Consumer<QueueView> next) {
    nextStep = next;
    enterWithoutExpiry();
  }

  public void confirmState(Consumer<QueueView> next) {
    nextStep = next;
    confirmState();
  }

  public void confirmBoth(Consumer<QueueView> next) {
    nextStep = next;
    confirmBoth();
  }
}
