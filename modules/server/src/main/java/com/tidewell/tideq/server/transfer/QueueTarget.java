package com.tidewell.tideq.server.transfer;

import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.server.UserException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Sends messages to a queue, with dedup IDs if it takes them. */
final class QueueTarget implements Target {
  private static final int MOST_ENTRIES = 10;

  /** What every SQS service takes in one batch. A larger message goes alone. */
  private static final int BATCH_BYTES = 256 << 10;

  private static final int TRIES_PER_ENTRY = 60;

  private final RemoteQueue queue;
  private final boolean isFifo;
  private final boolean isTideq;

  QueueTarget(RemoteQueue queue) {
    this.queue = queue;
    var attributes = queue.attributes();
    isFifo = attributes.path("FifoQueue").asString("").equals("true");
    isTideq = attributes.has("Width");
  }

  boolean isFifo() {
    return isFifo;
  }

  /** SQS refuses a dedup ID on a standard queue. */
  boolean deduplicates() {
    return isFifo || isTideq;
  }

  @Override
  public void store(List<Parcel> parcels, Consumer<Parcel> stored) {
    for (var left = parcels; !left.isEmpty(); ) {
      var batch = left.subList(0, batchSize(left));
      left = left.subList(batch.size(), left.size());
      for (int tries = 1; !batch.isEmpty(); tries++) {
        if (tries > 1) Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
        batch = send(batch, stored, tries == TRIES_PER_ENTRY);
      }
    }
  }

  /**
   * A batch's entries fail one by one, so none may share it with an earlier one of its FIFO group.
   */
  private int batchSize(List<Parcel> parcels) {
    var groups = new HashSet<String>();
    int count = 0;
    for (long bytes = 0; count < Math.min(MOST_ENTRIES, parcels.size()); count++) {
      var next = parcels.get(count);
      bytes += next.bytes();
      if ((isFifo && !groups.add(next.group())) || (count > 0 && bytes > BATCH_BYTES)) break;
    }
    return count;
  }

  /** Returns those that are worth another try. */
  private List<Parcel> send(List<Parcel> batch, Consumer<Parcel> stored, boolean isLastTry) {
    var open = new LinkedHashMap<String, Parcel>();
    batch.forEach(parcel -> open.put(Integer.toString(open.size()), parcel));
    var entries = new ArrayList<JsonNode>();
    open.forEach((id, parcel) -> entries.add(entryOf(parcel).put("Id", id)));
    var answer = queue.call("SendMessageBatch", Map.of("Entries", entries));
    for (var success : answer.path("Successful")) {
      var parcel = open.remove(success.path("Id").asString(""));
      if (parcel != null) stored.accept(parcel);
    }
    for (var failure : answer.path("Failed")) {
      var parcel = open.get(failure.path("Id").asString(""));
      if (parcel != null && (isLastTry || failure.path("SenderFault").asBoolean(false)))
        throw new UserException(
            "%s did not take %s: %s"
                .formatted(queue.url(), parcel.label(), failure.path("Message").asString("")));
    }
    UserException.require(open.isEmpty() || !isLastTry, queue.url() + " does not confirm messages");
    return List.copyOf(open.values());
  }

  private ObjectNode entryOf(Parcel parcel) {
    var entry = parcel.toEntry();
    if (deduplicates()) entry.put("MessageDeduplicationId", parcel.dedupId());
    // It has waited already.
    return isFifo ? entry : entry.put("DelaySeconds", 0);
  }
}
