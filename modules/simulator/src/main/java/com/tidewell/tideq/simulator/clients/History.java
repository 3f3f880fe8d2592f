package com.tidewell.tideq.simulator.clients;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.harness.check.Reach;
import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.Fingerprint;
import com.tidewell.tideq.harness.history.Outcome;
import com.tidewell.tideq.simulator.world.World;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** What clients have seen, in the checker's terms. */
public final class History {
  private static final int NANOS_PER_MICRO = 1_000;

  private final World world;
  private final List<Event> events = new ArrayList<>();
  private final ChangeOrder changeOrder = new ChangeOrder();
  private final Map<Integer, Long> widenedNanos = new HashMap<>();
  private final ListMultimap<Long, Call> handedBack = ArrayListMultimap.create();
  private final Map<Call, Integer> shardsAsked = new HashMap<>();
  private int batches;

  public History(World world) {
    this.world = world;
  }

  public List<Event> events() {
    return events;
  }

  public Reach reach() {
    return new Reach(
        call -> call.endNanos() >= widenedNanos.getOrDefault(call.queue(), Call.NEVER),
        handedBack::get,
        (sentNanos, call) ->
            world.damages.mayAffect(
                Invariant.present(shardsAsked.get(call), "a receive's shard"), sentNanos, call));
  }

  void mayBeWide(TestQueue queue) {
    widenedNanos.putIfAbsent(queue.id(), world.nowNanos());
  }

  void handsBack(TestQueue queue, Answer<Reply.Messages> answer) {
    for (var message : messages(answer))
      handedBack.put(Letter.keyIn(message.payload()), call(queue, answer));
  }

  /** Notes that the node could reach no other from that time until now. */
  public void cutOff(int node, long fromNanos) {
    queues().forEach(queue -> add(new Event.NoMajority(queue, node, fromNanos, world.nowNanos())));
  }

  void healthy(long fromNanos) {
    queues().forEach(queue -> add(new Event.Healthy(queue, 0, fromNanos, world.nowNanos() + 1)));
  }

  void add(Event event) {
    world.trace.say("client", "%s", event);
    events.add(event);
  }

  void sent(TestQueue queue, List<Letter> letters, Answer<List<Long>> answer) {
    var call = toldApart(call(queue, answer));
    for (int i = 0; i < letters.size(); i++) {
      var letter = letters.get(i);
      long id = answer.ok() ? answer.get().get(i) : Fingerprint.NONE;
      long body = fingerprint(letter.outgoing().payload());
      int delayMillis = letter.outgoing().delaySeconds() * 1000;
      add(new Event.Send(call, letter.key(), body, letter.group(), delayMillis, id));
    }
  }

  void received(TestQueue queue, int visibilitySeconds, Answer<Reply.Messages> answer) {
    var deliveries =
        messages(answer).stream()
            .map(message ->
                new Event.Delivery(
                    Letter.keyIn(message.payload()),
                    fingerprint(message.payload()),
                    queue.messageId(message.serial(), message.origin()),
                    message.claim(),
                    message.receiveCount()))
            .toList();
    shardsAsked.put(call(queue, answer), queue.part().shard());
    add(new Event.Receive(call(queue, answer), visibilitySeconds * 1000, deliveries));
  }

  void deleted(List<Job> jobs, Answer<Reply.Verdicts> answer) {
    for (int i = 0; i < jobs.size(); i++) {
      var job = jobs.get(i);
      add(new Event.Delete(judged(job, answer, i), job.key(), job.receipt().claim()));
    }
  }

  int newChange() {
    return changeOrder.newCall();
  }

  /** Notes that an attempt begins, and gives what takes its answer. */
  Consumer<Answer<Reply.Verdicts>> changing(Job job, int seconds, long stamp) {
    var attempt = changeOrder.begin(job, seconds, stamp, world.nowNanos());
    return answer -> {
      if (answer.ok()) {
        var verdict = answer.get().verdicts().getFirst();
        changeOrder.end(attempt, verdict, answer.datedNanos(), answer.endNanos());
        // It did nothing and says nothing of the receipt, so the checker must do without it.
        if (verdict == Reply.Verdict.OVERTAKEN) {
          world.trace.say("client", "a change of %s to %d s was overtaken", job, seconds);
          return;
        }
      }
      changed(job, seconds, answer);
    };
  }

  private void changed(Job job, int seconds, Answer<Reply.Verdicts> answer) {
    add(
        new Event.ChangeVisibility(
            judged(job, answer, 0), job.key(), job.receipt().claim(), seconds * 1000));
  }

  void subscribed(TestQueue queue, boolean begins, Answer<?> answer) {
    add(new Event.Subscription(call(queue, answer), begins));
  }

  void purged(TestQueue queue, Answer<?> answer) {
    add(new Event.Purge(call(queue, answer)));
  }

  void deletedById(TestQueue queue, Message message, Answer<Reply.Removal> answer) {
    var outcome =
        switch (answer.get().outcome()) {
          case DONE -> Outcome.OK;
          case CHANGED, GONE, NO_SOURCE -> Outcome.REFUSED;
          case FORGOTTEN -> Outcome.REFUSED_IN_DOUBT;
        };
    long key = Letter.keyIn(message.payload());
    add(new Event.Removal(call(queue, answer).with(outcome), key, /* redrives= */ false));
  }

  void counted(TestQueue queue, Answer<Reply.Counts> answer) {
    var counts = answer.ok() ? answer.get() : new Reply.Counts(0, 0, 0, 0, 0);
    add(
        new Event.Count(
            call(queue, answer), counts.visible(), counts.inFlight(), counts.delayed()));
  }

  void read(TestQueue queue, long serial, Answer<Reply.Messages> answer) {
    var found = messages(answer);
    long body = found.isEmpty() ? Fingerprint.NONE : fingerprint(found.getFirst().payload());
    add(new Event.Read(call(queue, answer), queue.messageId(serial), body));
  }

  static Event.Page page(TestQueue queue, Answer<Reply.Listing> answer) {
    var ids = new LongArrayList();
    if (answer.ok())
      answer
          .get()
          .messages()
          .forEach(listed -> ids.add(queue.messageId(listed.serial(), listed.origin())));
    return new Event.Page(call(queue, answer), ids);
  }

  static List<Message> messages(Answer<Reply.Messages> answer) {
    return answer.ok() ? answer.get().messages() : List.of();
  }

  /** The declarations come first. */
  private List<Integer> queues() {
    return events.stream().takeWhile(Event.Queue.class::isInstance).map(Event::queue).toList();
  }

  private static Call judged(Job job, Answer<Reply.Verdicts> answer, int position) {
    var call = call(job.queue(), answer);
    if (!answer.ok()) return call;
    return switch (answer.get().verdicts().get(position)) {
      case OK -> call;
      case OVERTAKEN_IN_DOUBT -> call.with(Outcome.OVERTAKEN_IN_DOUBT);
      case UNKNOWN -> call.with(Outcome.REFUSED_IN_DOUBT);
      default -> call.with(Outcome.REFUSED);
    };
  }

  /** Even a refusal leaves the outcome unknown, since the node may have made earlier attempts. */
  static Call call(TestQueue queue, Answer<?> answer) {
    if (answer.refusal() == Refusal.NO_SUCH_QUEUE) {
      throw new AssertionError("queue changes: a queue has vanished: " + queue);
    }
    var outcome = answer.ok() ? Outcome.OK : Outcome.UNKNOWN;
    return new Call(queue.id(), answer.node(), answer.startNanos(), answer.endNanos(), outcome);
  }

  /** The checker knows a batch by its times, and simulated time has only microseconds. */
  private Call toldApart(Call call) {
    long startNanos = call.startNanos() - batches++ % NANOS_PER_MICRO;
    return new Call(call.queue(), call.node(), startNanos, call.endNanos(), call.outcome());
  }

  private static long fingerprint(Bytes body) {
    return Fingerprint.of(body.toArray());
  }
}
