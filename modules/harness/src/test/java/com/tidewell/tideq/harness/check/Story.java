package com.tidewell.tideq.harness.check;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.Outcome;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * Writes a small history by hand, with times in seconds. A message's body and ID equal its key, and
 * a receipt is named by the key and the receive count.
 */
final class Story {
  private final List<Event> events = new ArrayList<>();
  private final List<Call> handedBack = new ArrayList<>();

  static Call ok(double start, double end) {
    return new Call(0, 1, nanos(start), nanos(end), Outcome.OK);
  }

  static Call refused(double start, double end) {
    return ok(start, end).with(Outcome.REFUSED);
  }

  static Call inDoubt(double start, double end) {
    return ok(start, end).with(Outcome.REFUSED_IN_DOUBT);
  }

  static Call unknown(double start, double end) {
    return ok(start, end).with(Outcome.UNKNOWN);
  }

  static Call inQueue(int queue, Call call) {
    return new Call(queue, call.node(), call.startNanos(), call.endNanos(), call.outcome());
  }

  static long nanos(double seconds) {
    return Math.round(seconds * 1e9);
  }

  static Event.Delivery delivery(long key, int receiveCount) {
    return new Event.Delivery(key, key, key, key * 100 + receiveCount, receiveCount);
  }

  static Event.Page page(Call call, long... keys) {
    return new Event.Page(call, LongList.of(keys));
  }

  Story with(Event event) {
    events.add(event);
    return this;
  }

  Story send(Call call, long key) {
    return with(new Event.Send(call, key, key, 0, 0, call.ok() ? key : 0));
  }

  /** Receives with a timeout of ten seconds. */
  Story receive(Call call, Event.Delivery... deliveries) {
    return with(new Event.Receive(call, 10_000, List.of(deliveries)));
  }

  Story receive(Call call, long key, int receiveCount) {
    return receive(call, delivery(key, receiveCount));
  }

  Story delete(Call call, long key, int receiveCount) {
    return with(new Event.Delete(call, key, delivery(key, receiveCount).receipt()));
  }

  Story change(Call call, long key, int receiveCount, int seconds) {
    long receipt = delivery(key, receiveCount).receipt();
    return with(new Event.ChangeVisibility(call, key, receipt, seconds * 1000));
  }

  Story purge(Call call) {
    return with(new Event.Purge(call));
  }

  Story count(Call call, int visible, int inFlight) {
    return with(new Event.Count(call, visible, inFlight, 0));
  }

  Story list(Event.Page... pages) {
    return with(new Event.Listing(0, Arrays.asList(pages), true));
  }

  Story drained() {
    return with(new Event.Drained(0));
  }

  /** A receive whose deliveries were undone, and which its client saw fail. */
  Story handBack(Call call) {
    handedBack.add(call);
    return this;
  }

  Set<Promise> broken() {
    return Checker.check(events, new Reach(_ -> false, _ -> handedBack, (_, _) -> false)).broken();
  }
}
