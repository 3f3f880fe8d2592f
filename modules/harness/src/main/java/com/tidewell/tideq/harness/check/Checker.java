package com.tidewell.tideq.harness.check;

import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.HistoryReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Checks a history, in memory or in a file, in time proportional to n log n. */
public final class Checker {
  /** Each thread holds one part of the file in memory. */
  private static final int THREADS = 4;

  private Checker() {}

  /** Runs on the calling thread alone, and gives the same verdict for the same events. */
  public static Verdict check(Collection<? extends Event> history) {
    var verdict = new Verdict();
    check(history, verdict);
    return verdict;
  }

  public static Verdict check(Path historyFile) throws IOException {
    var verdict = new Verdict();
    try (var reader = new HistoryReader(historyFile)) {
      List<Integer> parts = reader.parts();
      IntStream.range(0, THREADS)
          .parallel()
          .forEach(thread -> {
            for (int i = thread; i < parts.size(); i += THREADS) {
              check(reader.events(parts.get(i)), verdict);
            }
          });
    }
    return verdict;
  }

  private static void check(Collection<? extends Event> history, Verdict verdict) {
    Map<Integer, QueueHistory> queues = new TreeMap<>();
    for (Event event : history) {
      queues.computeIfAbsent(event.queue(), id -> new QueueHistory(id, verdict)).add(event);
    }
    for (QueueHistory queue : queues.values()) {
      queue.gatherMessages();
    }
    for (QueueHistory source : queues.values()) {
      QueueHistory target = queues.get(source.settings().deadLetterQueue());
      if (source.settings().hasDeadLetterQueue()) {
        DeadLetterCheck.link(source, target);
      }
    }
    for (QueueHistory queue : queues.values()) {
      queue.gatherSightings();
      var purges = new Purges(queue.all(Event.Purge.class));
      for (Message message : queue.messages()) {
        message.deduceLifetime(purges);
        if (!message.outlivedDedupWindow()) {
          MessageCheck.check(queue, message);
          ReceiptCheck.check(queue, message);
        }
      }
      CensusCheck.check(queue);
      FifoCheck.check(queue);
      AvailabilityCheck.check(queue);
      queue.tallyEvidence();
    }
  }
}
