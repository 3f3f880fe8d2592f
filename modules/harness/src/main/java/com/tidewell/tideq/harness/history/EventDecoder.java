package com.tidewell.tideq.harness.history;

import com.tidewell.tideq.harness.history.EventEncoder.Tag;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Reads what {@link EventEncoder} wrote. Java evaluates arguments from left to right. */
final class EventDecoder {
  private static final Tag[] TAGS = Tag.values();
  private static final Outcome[] OUTCOMES = Outcome.values();

  private final ByteBuffer bytes;

  EventDecoder(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  boolean hasNext() {
    return bytes.hasRemaining();
  }

  Event next() {
    return switch (TAGS[small()]) {
      case QUEUE -> new Event.Queue(small(), text(), flag(), small(), small());
      case SEND -> new Event.Send(call(), number(), number(), small(), small(), number());
      case RECEIVE -> new Event.Receive(call(), small(), list(this::delivery));
      case DELETE -> new Event.Delete(call(), number(), number());
      case CHANGE_VISIBILITY -> new Event.ChangeVisibility(call(), number(), number(), small());
      case REMOVAL -> new Event.Removal(call(), number(), flag());
      case REUSE -> new Event.Reuse(call(), number(), number());
      case PURGE -> new Event.Purge(call());
      case COUNT -> new Event.Count(call(), number(), number(), number());
      case READ -> new Event.Read(call(), number(), number());
      case LISTING -> new Event.Listing(small(), list(this::page), flag());
      case NO_MAJORITY -> new Event.NoMajority(small(), small(), number(), number());
      case HEALTHY -> new Event.Healthy(small(), small(), number(), number());
      case DRAINED -> new Event.Drained(small());
      case RECREATION -> new Event.Recreation(call(), call());
      case CHANGE -> new Event.Change(call(), text(), flag());
      case SUBSCRIBER -> new Event.Subscriber(small(), small(), small());
      case SUBSCRIPTION -> new Event.Subscription(call(), flag());
      case LOOK -> new Event.Look(call(), text(), flag());
    };
  }

  private Event.Delivery delivery() {
    return new Event.Delivery(number(), number(), number(), number(), small());
  }

  private Event.Page page() {
    return new Event.Page(call(), new LongArrayList(list(this::number)));
  }

  private Call call() {
    int queue = small();
    int node = small();
    long startNanos = number();
    return new Call(queue, node, startNanos, startNanos + number(), OUTCOMES[small()]);
  }

  private <T> List<T> list(Supplier<T> element) {
    int size = small();
    List<T> list = new ArrayList<>(size);
    while (list.size() < size) {
      list.add(element.get());
    }
    return list;
  }

  private String text() {
    var text = new StringBuilder();
    list(this::small).forEach(text::appendCodePoint);
    return text.toString();
  }

  private boolean flag() {
    return number() != 0;
  }

  private int small() {
    return (int) number();
  }

  private long number() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
