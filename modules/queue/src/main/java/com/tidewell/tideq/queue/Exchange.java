package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.stream.StreamOutcome;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A rare call. It is used once, and its steps are closures that take and give records. */
final class Exchange extends Operation {
  private final Consumer<Exchange> firstStep;
  private final long arrivedMillis;
  private Consumer<QueueView> nextStep = _ -> {};

  Exchange(long arrivedMillis, Consumer<Exchange> firstStep) {
    this.arrivedMillis = arrivedMillis;
    this.firstStep = firstStep;
  }

  /** See {@link com.tidewell.tideq.api.CallHead#arrivedMillis}. */
  long arrivedMillis() {
    return arrivedMillis;
  }

  /** The hold is never released, so that closures need none of their own. */
  @Override
  void start() {
    hold();
    firstStep.accept(this);
  }

  @Override
  void entered(QueueView view) {
    nextStep.accept(view);
  }

  @Override
  void confirmed(QueueView view) {
    nextStep.accept(view);
  }

  @Override
  void recycle(Workspace work) {}

  /** Does nothing once the call has ended. */
  void answer(Reply reply) {
    if (isOpen()) reply(SerialNumbers.addTo(reply, shard().stores().stream(), subject()));
  }

  /** The next step after a write to the stream, which takes the sequence number that it gave. */
  Consumer<StreamOutcome> ifDone(LongConsumer next) {
    return outcome -> {
      if (outcome instanceof StreamOutcome.Done written) {
        markWritten();
        next.accept(written.sequence());
      } else {
        fail(outcome);
      }
    };
  }

  void enter(Consumer<QueueView> next) {
    nextStep = next;
    enter();
  }

  void enterWithoutExpiry(Consumer<QueueView> next) {
    nextStep = next;
    enterWithoutExpiry();
  }

  void confirmState(Consumer<QueueView> next) {
    nextStep = next;
    confirmState();
  }

  void confirmBoth(Consumer<QueueView> next) {
    nextStep = next;
    confirmBoth();
  }
}
