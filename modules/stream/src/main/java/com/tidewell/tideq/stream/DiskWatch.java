package com.tidewell.tideq.stream;

import java.util.Map;
import java.util.TreeMap;

/**
 * Knows whether any replica's disk is full. Every replica stores every body, and an append may
 * start on any of them, so a full one tells the others for as long as it stays full.
 */
final class DiskWatch {
  private static final long REPEAT_MILLIS = 1_000;

  /** A node that has gone silent stores nothing, so its last word must not stop the others. */
  private static final long BELIEVED_MILLIS = 3 * REPEAT_MILLIS;

  private final StreamContext context;
  private final Map<Integer, Long> fullUntilMillis = new TreeMap<>();
  private boolean announcing;

  DiskWatch(StreamContext context) {
    this.context = context;
  }

  boolean isAnyFull() {
    if (!fullUntilMillis.isEmpty()) {
      fullUntilMillis.values().removeIf(until -> until <= context.loop().nowMillis());
    }
    return !fullUntilMillis.isEmpty() || context.storage().isFull();
  }

  /** Called as entries arrive, so that an idle stream needs no timer. */
  void check() {
    if (!announcing && context.storage().isFull()) announce();
  }

  void receive(int node, BodyMessage.Disk disk) {
    if (disk.full()) {
      fullUntilMillis.put(node, context.loop().nowMillis() + BELIEVED_MILLIS);
    } else {
      fullUntilMillis.remove(node);
    }
  }

  private void announce() {
    announcing = context.storage().isFull();
    for (int node : context.otherMembers(0)) context.send(node, new BodyMessage.Disk(announcing));
    if (announcing) context.later(REPEAT_MILLIS, this::announce);
  }
}
