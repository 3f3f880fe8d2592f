package com.tidewell.tideq.queue.topic;

/** Weighs the later part of what a topic holds, in bounded time. */
final class HeldBytes {
  private static final int MOST_WALKED = 10_000;
  private static final long TOO_MANY = -1;

  private HeldBytes() {}

  /** If very many messages lie on both sides of that one, they are taken to be of one size. */
  static long after(Topic topic, long sequence) {
    long subject = topic.part().subject();
    long allBytes = topic.stream().heldBytes(subject);
    if (sequence <= topic.floor()) return allBytes;
    long last = topic.stream().last(subject);
    long laterBytes = between(topic, sequence, last);
    if (laterBytes != TOO_MANY) return laterBytes;
    long earlierBytes = between(topic, 0, sequence);
    if (earlierBytes != TOO_MANY) return allBytes - earlierBytes;
    return Math.round((double) allBytes * (last - sequence) / (last - topic.floor()));
  }

  private static long between(Topic topic, long after, long through) {
    long[] bytes = {0};
    int[] walked = {0};
    topic.stream()
        .scan(
            topic.part().subject(),
            after,
            (sequence, _, _, bodyBytes) -> {
              if (sequence > through) return false;
              bytes[0] += bodyBytes;
              return ++walked[0] <= MOST_WALKED;
            });
    return walked[0] > MOST_WALKED ? TOO_MANY : bytes[0];
  }
}
