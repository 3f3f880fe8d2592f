package com.tidewell.tideq.server.transfer;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.server.UserException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import tools.jackson.databind.JsonNode;

/** The leases on a queue that is being emptied: taking, keeping and ending them. */
final class Source {
  /** Far inside a dedup window, so that what a killed run had sent is known when it comes again. */
  static final Duration HIDDEN = Duration.ofSeconds(30);

  private static final Duration RENEWAL = Duration.ofSeconds(5);
  private static final int MOST_FAILED_DELETES = 3;
  private static final Map<String, Object> RECEIVE =
      Map.of(
          "MaxNumberOfMessages", 10,
          "VisibilityTimeout", HIDDEN.toSeconds(),
          "WaitTimeSeconds", 1,
          "AttributeNames", List.of("All"),
          "MessageAttributeNames", List.of("All"));

  /** Keeps messages hidden until it is closed. */
  interface Renewal extends AutoCloseable {
    @Override
    void close();
  }

  private final RemoteQueue queue;
  private final Progress progress;
  private final Crew crew;
  private final int mostReceives;
  private final Multiset<String> undeleted = ConcurrentHashMultiset.create();

  Source(RemoteQueue queue, Progress progress, Crew crew) {
    this.queue = queue;
    this.progress = progress;
    this.crew = crew;
    mostReceives = DeadLetters.policyOf(queue).path("maxReceiveCount").asInt(Integer.MAX_VALUE);
  }

  /** Takes a batch, and notes its receipts. */
  List<Parcel> receive(Duration patience, Runnable onLostAnswer) throws IOException {
    var messages = queue.insist("ReceiveMessage", RECEIVE, patience, onLostAnswer).path("Messages");
    var parcels = messages.valueStream().map(Parcel::fromQueue).toList();
    progress.note(
        parcels,
        parcel -> {
          int receives = parcel.message().at("/Attributes/ApproximateReceiveCount").asInt(1);
          return progress.noteOf(parcel).withReceipt(receiptOf(parcel), receives >= mostReceives);
        });
    return parcels;
  }

  Renewal keepHidden(List<Parcel> parcels) {
    var ended = new CountDownLatch(1);
    var receipts = Lists.transform(parcels, Source::receiptOf);
    Thread.startVirtualThread(() -> {
      while (!Uninterruptibles.awaitUninterruptibly(ended, RENEWAL)) {
        try {
          var _ =
              queue.attempt(
                  "ChangeMessageVisibilityBatch",
                  batchOf(receipts, Map.of("VisibilityTimeout", HIDDEN.toSeconds())));
        } catch (CallFailedException _) {
          // If the next tries fail too, the delete is refused, and the messages' notes stay.
        }
      }
    });
    return ended::countDown;
  }

  /** Deletes those that are stored, and have not been received again. */
  void deleteStored(List<Parcel> parcels) throws IOException {
    var stored = new ArrayList<Note>();
    for (var parcel : parcels) {
      var note = progress.noteOf(parcel);
      if (note.isStored() && note.receipt().equals(receiptOf(parcel))) stored.add(note);
    }
    if (!stored.isEmpty()) progress.drop(delete(stored));
  }

  /** Tries the receipts of what an earlier run stored, before a receive can void them. */
  void deleteLeftovers() throws IOException {
    var stored = progress.notes(note -> note.isStored() && !note.receipt().isEmpty());
    for (var batch : Lists.partition(stored, 10)) {
      // SQS may confirm a delete with an old receipt, and deliver the message again.
      if (queue.isTideq()) progress.drop(delete(batch));
      else progress.note(delete(batch), note -> note.withReceipt("", false));
    }
  }

  /** Returns those that it deleted. Another comes again, which must not go on for ever. */
  private List<Note> delete(List<Note> notes) {
    var answer =
        queue.call("DeleteMessageBatch", batchOf(Lists.transform(notes, Note::receipt), Map.of()));
    crew.count(answer.path("Successful").size());
    for (var failure : answer.path("Failed")) {
      var note = entryOf(notes, failure);
      UserException.require(
          undeleted.add(note.dedupId(), 1) + 1 < MOST_FAILED_DELETES,
          "the message %s has been copied, but %s does not delete it: %s"
              .formatted(note.name(), queue.url(), failure.path("Message").asString("")));
    }
    return answer.path("Successful").valueStream().map(each -> entryOf(notes, each)).toList();
  }

  private static Note entryOf(List<Note> notes, JsonNode result) {
    return notes.get(result.path("Id").asInt());
  }

  private static Map<String, ?> batchOf(List<String> receipts, Map<String, ?> shared) {
    var entries = new ArrayList<Map<String, Object>>();
    for (String receipt : receipts) {
      var entry = new HashMap<String, Object>(shared);
      entry.put("Id", Integer.toString(entries.size()));
      entry.put("ReceiptHandle", receipt);
      entries.add(entry);
    }
    return Map.of("Entries", entries);
  }

  private static String receiptOf(Parcel parcel) {
    return parcel.message().path("ReceiptHandle").asString("");
  }
}
