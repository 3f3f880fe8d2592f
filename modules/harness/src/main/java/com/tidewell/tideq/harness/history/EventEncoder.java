package com.tidewell.tideq.harness.history;

import java.io.ByteArrayOutputStream;

/** Writes events as a tag and a row of variable-length numbers. {@link EventDecoder} reads them. */
final class EventEncoder {
  /** The kinds of event. A file stores the position in this list, so add only at its end. */
  enum Tag {
    QUEUE,
    SEND,
    RECEIVE,
    DELETE,
    CHANGE_VISIBILITY,
    PURGE,
    COUNT,
    READ,
    LISTING,
    NO_MAJORITY,
    HEALTHY,
    DRAINED,
    RECREATION,
    CHANGE,
    LOOK,
    SUBSCRIBER,
    SUBSCRIPTION,
    REMOVAL,
    REUSE
  }

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

  int size() {
    return bytes.size();
  }

  /** Returns what has been written, and starts afresh. */
  byte[] take() {
    byte[] taken = bytes.toByteArray();
    bytes.reset();
    return taken;
  }

  void write(Event event) {
    switch (event) {
      case Event.Queue e -> {
        put(Tag.QUEUE, e.queue());
        put(e.name());
        put(e.fifo() ? 1 : 0, e.movesTo(), e.maxReceiveCount());
      }
      case Event.Send e ->
          put(Tag.SEND, e.call(), e.key(), e.body(), e.group(), e.delayMillis(), e.messageId());
      case Event.Receive e -> {
        put(Tag.RECEIVE, e.call(), e.visibilityMillis(), e.deliveries().size());
        for (Event.Delivery d : e.deliveries()) {
          put(d.key(), d.body(), d.messageId(), d.receipt(), d.receiveCount());
        }
      }
      case Event.Delete e -> put(Tag.DELETE, e.call(), e.key(), e.receipt());
      case Event.ChangeVisibility e ->
          put(Tag.CHANGE_VISIBILITY, e.call(), e.key(), e.receipt(), e.visibilityMillis());
      case Event.Removal e -> put(Tag.REMOVAL, e.call(), e.key(), e.redrives() ? 1 : 0);
      case Event.Reuse e -> put(Tag.REUSE, e.call(), e.dedupId(), e.messageId());
      case Event.Purge e -> put(Tag.PURGE, e.call());
      case Event.Count e -> put(Tag.COUNT, e.call(), e.visible(), e.inFlight(), e.delayed());
      case Event.Read e -> put(Tag.READ, e.call(), e.messageId(), e.body());
      case Event.Listing e -> {
        put(Tag.LISTING, e.queue(), e.pages().size());
        for (Event.Page page : e.pages()) {
          put(page.call());
          put(page.messageIds().size());
          put(page.messageIds().toLongArray());
        }
        put(e.complete() ? 1 : 0);
      }
      case Event.NoMajority e ->
          put(Tag.NO_MAJORITY, e.queue(), e.node(), e.fromNanos(), e.toNanos());
      case Event.Healthy e -> put(Tag.HEALTHY, e.queue(), e.node(), e.fromNanos(), e.toNanos());
      case Event.Drained e -> put(Tag.DRAINED, e.queue());
      case Event.Recreation e -> {
        put(Tag.RECREATION, e.delete());
        put(e.create());
      }
      case Event.Change e -> put(Tag.CHANGE, e.call(), e.fact(), e.holds());
      case Event.Subscriber e -> put(Tag.SUBSCRIBER, e.queue(), e.topic(), e.modulus());
      case Event.Subscription e -> put(Tag.SUBSCRIPTION, e.call(), e.begins() ? 1 : 0);
      case Event.Look e -> put(Tag.LOOK, e.call(), e.fact(), e.holds());
    }
  }

  private void put(Tag tag, Call call, String fact, boolean holds) {
    put(tag, call);
    put(fact);
    put(holds ? 1 : 0);
  }

  private void put(String text) {
    put(text.length());
    text.chars().forEach(this::put);
  }

  private void put(Tag tag, Call call, long... values) {
    put(tag);
    put(call);
    put(values);
  }

  @SuppressWarnings("EnumOrdinal")
  private void put(Tag tag, long... values) {
    put(tag.ordinal());
    put(values);
  }

  @SuppressWarnings("EnumOrdinal")
  private void put(Call call) {
    long durationNanos = call.endNanos() - call.startNanos();
    put(call.queue(), call.node(), call.startNanos(), durationNanos, call.outcome().ordinal());
  }

  private void put(long... values) {
    for (long value : values) {
      long rest = value;
      for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
        bytes.write((byte) (rest | 0x80));
      }
      bytes.write((byte) rest);
    }
  }
}
