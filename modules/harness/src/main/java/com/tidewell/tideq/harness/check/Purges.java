package com.tidewell.tideq.harness.check;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Says which of a queue's purges can, and which must, have taken a message. Deleting the queue is
 * one.
 */
final class Purges {
  /** For each end, the earliest start of any purge that settled then or later. */
  private final NavigableMap<Long, Long> startBySettled = new TreeMap<>();

  /** For each start, the earliest end of any acknowledged purge that started then or later. */
  private final NavigableMap<Long, Long> endByStart = new TreeMap<>();

  Purges(QueueHistory queue) {
    queue.all(Event.Purge.class).forEach(purge -> add(purge.call()));
    queue.all(Event.Recreation.class).forEach(recreation -> add(recreation.delete()));
    keepLeastOfLater(startBySettled);
    keepLeastOfLater(endByStart);
  }

  private void add(Call call) {
    if (!call.outcome().didNothing()) {
      startBySettled.merge(call.settledNanos(), call.startNanos(), Math::min);
    }
    if (call.ok()) {
      endByStart.merge(call.startNanos(), call.endNanos(), Math::min);
    }
  }

  private static void keepLeastOfLater(NavigableMap<Long, Long> map) {
    long least = Call.NEVER;
    for (Map.Entry<Long, Long> entry : map.descendingMap().entrySet()) {
      least = Math.min(least, entry.getValue());
      entry.setValue(least);
    }
  }

  /** When a purge can first have taken a message that none had taken before the given time. */
  long mayTakeFrom(long aliveNanos) {
    return valueOrNever(startBySettled.ceilingEntry(aliveNanos));
  }

  /** When a purge has certainly taken a message that existed by the given time. */
  long takenBy(long existedNanos) {
    return valueOrNever(endByStart.higherEntry(existedNanos));
  }

  private static long valueOrNever(Map.@Nullable Entry<Long, Long> entry) {
    return entry == null ? Call.NEVER : entry.getValue();
  }
}
