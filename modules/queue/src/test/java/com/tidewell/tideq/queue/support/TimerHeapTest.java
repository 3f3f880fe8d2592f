package com.tidewell.tideq.queue.support;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.queue.SimulatedShards;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TimerHeapTest {
  private static final long UNSET = Long.MAX_VALUE;

  private final SimulatedShards shards = new SimulatedShards(1);
  private final Loop loop = shards.local(1, 0).loop();
  private final TimerHeap heap = new TimerHeap(loop);
  private int fired;

  private final class Alarm implements TimerHeap.Entry {
    int index = TimerHeap.NOT_SET;
    long dueMillis = UNSET;

    void set(long millis) {
      dueMillis = Math.min(dueMillis, millis);
      heap.setNoLaterThan(this, millis);
    }

    void cancel() {
      dueMillis = UNSET;
      heap.cancel(this);
    }

    @Override
    public int timerIndex() {
      return index;
    }

    @Override
    public void setTimerIndex(int timerIndex) {
      index = timerIndex;
    }

    @Override
    public void due() {
      assertThat(loop.nowMillis() - dueMillis).isBetween(0L, 2L);
      dueMillis = UNSET;
      if (++fired % 5 == 0) set(loop.nowMillis() + 7);
    }
  }

  @Test
  void eachTimerFiresOnceAtItsEarliestTimeUnlessCancelled() {
    var random = shards.simulation.random();
    var alarms = Stream.generate(Alarm::new).limit(2_000).toList();
    for (int round = 0; round < 200; round++) {
      loop.execute(() -> {
        for (int i = 0; i < 100; i++) {
          var alarm = alarms.get(random.nextInt(alarms.size()));
          if (random.nextInt(3) == 0) alarm.cancel();
          else alarm.set(loop.nowMillis() + 1 + random.nextInt(500));
        }
      });
      shards.simulation.runFor(10);
    }
    shards.simulation.runFor(2_000);

    assertThat(fired).isGreaterThan(2_000);
    assertThat(alarms).allMatch(alarm -> alarm.dueMillis == UNSET);
    assertThat(heap.entries()).isEmpty();
  }
}
