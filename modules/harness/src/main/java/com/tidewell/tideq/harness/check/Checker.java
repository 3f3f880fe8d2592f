package com.tidewell.tideq.harness.check;

import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.HistoryReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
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
    return check(history, Reach.WHOLE);
  }

  /** The same, for calls that passed no gateway. */
  public static Verdict check(Collection<? extends Event> history, Reach reach) {
    var verdict = new Verdict();
    check(history, reach, verdict);
    return verdict;
  }

  public static Verdict check(Path historyFile) throws IOException {
    return check(historyFile, List.of());
  }

  /** Checks a file with what the tester knows of faults that its recorder did not see. */
  public static Verdict check(Path historyFile, List<Isolation> isolations) throws IOException {
    var verdict = new Verdict();
    try (var reader = new HistoryReader(historyFile)) {
      List<Integer> parts = reader.parts();
      IntStream.range(0, THREADS)
          .parallel()
          .forEach(thread -> {
            for (int i = thread; i < parts.size(); i += THREADS) {
              check(with(isolations, reader.events(parts.get(i))), Reach.WHOLE, verdict);
            }
          });
    }
    return verdict;
  }

  private static List<Event> with(List<Isolation> isolations, List<Event> events) {
    List<Event> all = new ArrayList<>(events);
    isolations.forEach(isolation -> all.addAll(isolation.statementsOn(events)));
    return all;
  }

  private static void check(Collection<? extends Event> history, Reach reach, Verdict verdict) {
    Map<Integer, QueueHistory> queues = new TreeMap<>();
    for (Event event : history) {
      queues.computeIfAbsent(event.queue(), id -> new QueueHistory(id, verdict)).add(event);
    }
    for (QueueHistory queue : queues.values()) {
      queue.gatherMessages();
    }
    List<TopicCheck> subscribers = new ArrayList<>();
    for (QueueHistory queue : queues.values()) {
      for (Event.Subscriber declared : queue.all(Event.Subscriber.class)) {
        var topic = queues.get(declared.topic());
        if (topic != null) {
          subscribers.add(new TopicCheck(topic, queue, declared.modulus()));
        }
      }
    }
    // Dead letters first, since a move task takes them further.
    for (boolean deadLetters : new boolean[] {true, false}) {
      for (QueueHistory source : queues.values()) {
        Event.Queue settings = source.settings();
        if (settings.movesTo() != Event.Queue.NONE
            && settings.hasDeadLetterQueue() == deadLetters) {
          MoveCheck.link(source, queues.get(settings.movesTo()));
        }
      }
    }
    for (QueueHistory queue : queues.values()) {
      queue.gatherSightings();
      var purges = new Purges(queue);
      for (Message message : queue.messages()) {
        message.deduceLifetime(purges);
        if (!message.mayHaveCopies()) {
          MessageCheck.check(queue, message);
          ReceiptCheck.check(queue, message, reach.handedBack().apply(message.key()));
        }
      }
      CensusCheck.check(queue);
      EmptyReceiveCheck.check(queue, reach);
      FifoCheck.check(queue);
      ChangeCheck.check(queue);
      ReuseCheck.check(queue);
      AvailabilityCheck.check(queue);
      queue.tallyEvidence();
    }
    subscribers.forEach(TopicCheck::check);
  }
}
