package com.tidewell.tideq.harness.check;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.Outcome;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Says which of a queue's purges can, and which must, have taken a message. */
final class Purges {
  /** For each end, the earliest start of any purge that settled then or later. */
  private final NavigableMap<Long, Long> startBySettled = new TreeMap<>();

  /** For each start, the earliest end of any acknowledged purge that started then or later. */
  private final NavigableMap<Long, Long> endByStart = new TreeMap<>();

  Purges(List<Event.Purge> purges) {
    for (Event.Purge purge : purges) {
      Call call = purge.call();
      if (call.outcome() != Outcome.REFUSED) {
        startBySettled.merge(call.settledNanos(), call.startNanos(), Math::min);
      }
      if (call.ok()) {
        endByStart.merge(call.startNanos(), call.endNanos(), Math::min);
      }
    }
    keepLeastOfLater(startBySettled);
    keepLeastOfLater(endByStart);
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
