package com.tidewell.tideq.bench;

import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Outcome;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One thread's receives and deletes, and the checks on what they bring.
 *
 * <p>There are too many queues for each to hold a long poll, so polls follow the sends: for every
 * message expected in a queue, this asks that queue until it has one. It need not be the same one,
 * since all threads together ask for exactly as many as they sent.
 *
 * <p>With standing polls there are workers instead. Each polls one queue, deletes what it got in
 * one call, and polls again.
 */
final class Receiver {
  private static final String STALE_RECEIPT = "ReceiptHandleIsInvalid";
  private static final int MAX_UNASKED = 100_000;

  private record Expected(int queue, long messages) {}

  private final Session session;
  private final Plan plan;
  private final Queues queues;
  private final Tally tally;
  private final Caller caller;
  private final Requests requests;
  private final Function<byte[], List<Delivery>> reader;
  private final IntConsumer finished;

  /** Oldest first. Taking queues in turn would starve the busiest, and lengthen every stall. */
  private final Queue<Expected> unasked = new ArrayDeque<>();

  /** Queues with a poll too many, because an extra receive took the message that it waits for. */
  private final Map<Integer, Integer> sparePolls = new HashMap<>();

  /** Tells {@code finished} how many messages each delete was the end of. */
  Receiver(Load load, EventLoop loop, Requests requests, IntConsumer finished) {
    session = load.session();
    plan = load.plan();
    queues = load.queues();
    tally = load.tally();
    caller = session.loadCaller(loop, plan.receivesAtOnce());
    this.requests = requests;
    reader =
        session.options.query
            ? new QueryProtocol(load.bodies())::read
            : new DeliveryReader(load.bodies())::read;
    this.finished = finished;
  }

  /** Whether sends must wait, to keep this thread's memory bounded. */
  boolean isSwamped() {
    return unasked.size() >= MAX_UNASKED;
  }

  /** Starts a worker, or lets it go on. */
  void poll(int queue) {
    long askedNanos = System.nanoTime();
    require(
        queue,
        requests.receive(queues.get(queue), Requests.MOST_RECEIVED, Requests.STANDING_POLL_SECONDS),
        answer -> {
          var deliveries = reader.apply(answer.body());
          received(queue, deliveries.size(), askedNanos, deliveries);
          if (deliveries.isEmpty()) poll(queue);
        });
  }

  void expect(int queue, long messages) {
    if (session.options.standingPolls > 0) return;
    askLater(queue, messages);
    askWhileThereIsRoom();
  }

  private void askLater(int queue, long messages) {
    if (messages == 1 && !sparePolls.isEmpty() && sparePolls.containsKey(queue)) {
      sparePolls.computeIfPresent(queue, (_, spare) -> spare == 1 ? null : spare - 1);
    } else if (messages > 0) {
      unasked.add(new Expected(queue, messages));
    }
  }

  private void askWhileThereIsRoom() {
    while (!unasked.isEmpty() && caller.hasRoom()) {
      Expected next = unasked.remove();
      int queue = next.queue();
      int asked = (int) Math.min(next.messages(), session.options.batch);
      askLater(queue, next.messages() - asked);
      long askedNanos = System.nanoTime();
      require(
          queue,
          requests.receive(queues.get(queue), asked, Requests.POLL_SECONDS),
          answer -> received(queue, asked, askedNanos, reader.apply(answer.body())));
    }
  }

  private void require(int queue, Call call, Consumer<Outcome.Answered> success) {
    caller.call(
        CallTally.Kind.RECEIVE,
        queues.get(queue),
        call,
        System.nanoTime(),
        answer -> {
          if (answer.isSuccess()) {
            success.accept(answer);
          } else {
            session.troubles.abandon(call, answer);
          }
        });
  }

  private void received(int queue, int asked, long askedNanos, List<Delivery> deliveries) {
    tally.receiveCalls.increment();
    if (deliveries.isEmpty()) {
      tally.emptyReceiveCalls.increment();
    } else if (isToFail(queue, deliveries.getFirst())) {
      fail(queue, deliveries.getFirst());
    } else {
      deliveries.forEach(delivery -> check(queue, delivery));
      delete(queue, deliveries, askedNanos);
    }
    expect(queue, (long) asked - deliveries.size());
  }

  private boolean isToFail(int queue, Delivery delivery) {
    var label = delivery.label();
    return label != null
        && label.id() % 100 < session.options.deadLetterPercent
        && queues.sourceOf(queue) == queue;
  }

  /**
   * It takes one more receive from the queue to move a released message to the dead letters. That
   * voids the receipt, and a marked retry would get 503 for ever. So each attempt is a new call.
   */
  private void fail(int queue, Delivery delivery) {
    var release = requests.release(queues.get(queue), delivery);
    boolean[] repeated = {false};
    caller.call(
        queues.get(queue),
        release,
        _ -> {
          repeated[0] = true;
          return requests.release(queues.get(queue), delivery);
        },
        answer -> {
          if (answer.isSuccess() || (repeated[0] && STALE_RECEIPT.equals(answer.errorCode())))
            receiveOnceMore(queue);
          else session.troubles.abandon(release, answer);
        });
  }

  private void receiveOnceMore(int queue) {
    long askedNanos = System.nanoTime();
    require(
        queue,
        requests.receive(queues.get(queue), 1, 0),
        answer -> {
          var deliveries = reader.apply(answer.body());
          deliveries.forEach(_ -> sparePolls.merge(queue, 1, Integer::sum));
          received(queue, deliveries.size(), askedNanos, deliveries);
          expect(queues.deadLettersOf(queue), 1);
        });
  }

  private void check(int queue, Delivery delivery) {
    var label = ours(queue, delivery);
    if (label == null || !delivery.intact()) {
      tally.changed.increment();
    } else if (plan.mode() == Options.Mode.RUN && Labels.isOwn(session.options, label.id())) {
      tally.sendToReceive.record(System.nanoTime() - plan.startNanos() - label.dueMicros() * 1000);
    }
  }

  /** The label, if a message with that ID was sent to this queue. */
  private Bodies.@Nullable Label ours(int queue, Delivery delivery) {
    var label = delivery.label();
    if (label == null || session.options.sharesQueue()) {
      return label;
    }
    long send = label.id() / session.options.batch;
    return send < tally.sends.get() && session.traffic.queueOf(send) == queues.sourceOf(queue)
        ? label
        : null;
  }

  private void delete(int queue, List<Delivery> deliveries, long askedNanos) {
    long startNanos = System.nanoTime();
    Call call = requests.delete(queues.get(queue), deliveries);
    tally.deleteCallsUnderWay.increment();
    caller.call(
        CallTally.Kind.DELETE,
        queues.get(queue),
        call,
        startNanos,
        answer -> {
          tally.delete.record(System.nanoTime() - startNanos);
          var refused =
              answer.isSuccess()
                  ? FailedEntry.of(call, answer)
                  : List.of(new FailedEntry(0, answer.errorCode(), true));
          if (refused.isEmpty()
              || refused.stream().allMatch(entry -> entry.code().equals(STALE_RECEIPT))) {
            settle(queue, deliveries, refused, askedNanos);
          } else {
            session.troubles.abandon(
                "a delete was refused with "
                    + refused.stream().map(FailedEntry::code).distinct().toList());
          }
          tally.deleteCallsUnderWay.decrement();
        });
  }

  private void settle(
      int queue, List<Delivery> deliveries, List<FailedEntry> refused, long askedNanos) {
    int refusedMask = 0;
    for (var entry : refused) {
      refusedMask |= 1 << entry.index();
    }
    int ended = 0;
    for (int i = 0; i < deliveries.size(); i++) {
      var label = ours(queue, deliveries.get(i));
      if ((refusedMask & (1 << i)) != 0) {
        // Before the timeout, a stale receipt means that the message went to two workers at once.
        boolean mayHaveExpired =
            System.nanoTime() - askedNanos
                >= TimeUnit.SECONDS.toNanos(session.options.visibilitySeconds);
        (mayHaveExpired ? tally.expired : tally.duplicated).increment();
      } else if (label != null && markDeleted(label.id())) {
        ended++;
      } else if (label != null) {
        tally.duplicated.increment();
      }
    }
    // A delivery that ended no message used up a poll that another message still needs.
    expect(queue, deliveries.size() - ended);
    if (session.options.standingPolls > 0) poll(queue);
    finished.accept(ended);
  }

  /**
   * In a shared queue any message stands for one of this part's, and a checksum tells them apart.
   */
  private boolean markDeleted(long id) {
    if (!session.options.sharesQueue()) return tally.ledger.delete(id);
    tally.idBalance.add(-Labels.checksum(id));
    return tally.ledger.delete(tally.sharedDeletes.getAndIncrement());
  }
}
