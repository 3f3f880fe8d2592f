package com.tidewell.tideq.server.transfer;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.tidewell.tideq.server.UserException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Empties a queue: each worker receives, stores and then deletes. A FIFO source gives a group to
 * one worker at a time, which keeps its order. It keeps no state, since the source is what remains.
 */
public final class Drain {
  /**
   * Far inside a dedup window, so that what a killed run had stored is known when it comes again.
   */
  private static final Duration HIDDEN = Duration.ofSeconds(30);

  /** Messages that stay in flight for longer are not a killed run's. */
  private static final Duration PATIENCE = HIDDEN.plusSeconds(5);

  private static final Map<String, Object> RECEIVE =
      Map.of(
          "MaxNumberOfMessages", 10,
          "VisibilityTimeout", HIDDEN.toSeconds(),
          "WaitTimeSeconds", 1,
          "AttributeNames", List.of("All"),
          "MessageAttributeNames", List.of("All"));

  private static final int MOST_FAILED_DELETES = 3;

  private final RemoteQueue source;
  private final Target target;
  private final Crew crew;
  private final Multiset<String> undeleted = ConcurrentHashMultiset.create();
  private volatile long lastMovedNanos = System.nanoTime();

  private Drain(RemoteQueue source, Target target, Crew crew) {
    this.source = source;
    this.target = target;
    this.crew = crew;
    crew.expect(source.counts().total());
  }

  public static void toQueue(RemoteQueue from, RemoteQueue to, Crew crew, Consumer<String> warn)
      throws IOException {
    UserException.require(!from.url().equals(to.url()), "those are one and the same queue.");
    var target = new QueueTarget(to);
    if (!target.deduplicates())
      warn.accept("A standard queue there takes no dedup IDs, so a failure can double messages.");
    crew.run(new Drain(from, target, crew)::work);
  }

  public static void toFile(RemoteQueue from, Path file, Crew crew) throws IOException {
    try (var target = new FileTarget(file)) {
      crew.run(new Drain(from, target, crew)::work);
    }
  }

  private void work(int unusedWorker) throws IOException {
    while (!crew.isStopping()) {
      var parcels = new ArrayList<Parcel>();
      for (var message : source.call("ReceiveMessage", RECEIVE).path("Messages")) {
        String id = message.required("MessageId").asString();
        parcels.add(Parcel.of("the message " + id, id, message.asObject()));
      }
      if (!parcels.isEmpty()) move(parcels);
      else if (isOver()) return;
    }
  }

  private boolean isOver() {
    var left = source.counts();
    return left.visible() + left.inFlight() == 0
        || System.nanoTime() - lastMovedNanos > PATIENCE.toNanos();
  }

  private void move(List<Parcel> parcels) throws IOException {
    var stored = new ArrayList<Parcel>();
    try {
      target.store(parcels, stored::add);
    } finally {
      if (!stored.isEmpty()) delete(stored);
    }
    lastMovedNanos = System.nanoTime();
  }

  /** One that is not deleted comes again. That must not go on until its target has forgotten it. */
  private void delete(List<Parcel> parcels) {
    var entries = new ArrayList<Map<String, Object>>();
    for (var parcel : parcels) {
      var receipt = parcel.message().path("ReceiptHandle");
      entries.add(Map.of("Id", Integer.toString(entries.size()), "ReceiptHandle", receipt));
    }
    var answer = source.call("DeleteMessageBatch", Map.of("Entries", entries));
    crew.count(answer.path("Successful").size());
    for (var failure : answer.path("Failed")) {
      var parcel = parcels.get(failure.path("Id").asInt());
      UserException.require(
          undeleted.add(parcel.dedupId(), 1) + 1 < MOST_FAILED_DELETES,
          "%s has been copied, but %s does not delete it: %s"
              .formatted(parcel.label(), source.url(), failure.path("Message").asString("")));
    }
  }
}
