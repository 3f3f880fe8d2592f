package com.tidewell.tideq.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CallSlotsTest {
  private static final int TICKS = 100;

  private final CallSlots slots = new CallSlots(this::newCall);
  private int made;

  @Test
  void oneLongPollDoesNotKeepTheSlotsOfAPastBurst() {
    var poll = slots.take(0);
    poll.isHeld = true;
    serveAtOnce(10_000);

    for (int tick = 0; tick < TICKS; tick++) slots.trim();

    made = 0;
    serveAtOnce(10_000);
    assertThat(10_000 - made).as("slots that were kept").isLessThan(100);
    assertThat(slots.find(poll.slot, poll.id)).isSameAs(poll);
  }

  @Test
  void aSteadyLoadKeepsItsSlots() {
    slots.take(0).isHeld = true;

    for (int tick = 0; tick < TICKS; tick++) {
      if (tick % 3 == 0) serveAtOnce(1_000);
      slots.trim();
    }

    assertThat(made).isEqualTo(1_001);
  }

  private void serveAtOnce(int calls) {
    Stream.generate(() -> slots.take(0)).limit(calls).toList().forEach(slots::recycle);
  }

  private PendingCall newCall(int slot) {
    made++;
    return new PendingCall(slot);
  }
}
