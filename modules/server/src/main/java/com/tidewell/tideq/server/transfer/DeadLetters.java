package com.tidewell.tideq.server.transfer;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Stopwatch;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.server.UserException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A transfer's receive can be a message's last. If its lease then lapses, the next receive sends it
 * to the source's dead-letter queue. Tideq can read and delete such a message by its ID, so there
 * it is moved all the same.
 */
final class DeadLetters implements AutoCloseable {
  static final long UNKNOWN = -1;

  /** Their fingerprints take 2 MB of the progress. */
  private static final int MOST_LISTED = 100_000;

  private final RemoteQueue source;
  private final RemoteQueue queue;
  private final Target target;
  private final Progress progress;
  private final Crew crew;

  private DeadLetters(
      RemoteQueue source, RemoteQueue queue, Target target, Progress progress, Crew crew) {
    this.source = source;
    this.queue = queue;
    this.target = target;
    this.progress = progress;
    this.crew = crew;
  }

  /** Null if the source has no dead-letter queue. */
  static @Nullable DeadLetters of(RemoteQueue source, Target target, Progress progress, Crew crew) {
    String arn = policyOf(source).path("deadLetterTargetArn").asString("");
    if (arn.isEmpty()) return null;
    var queue = source.sibling(arn.substring(arn.lastIndexOf(':') + 1));
    return new DeadLetters(source, queue, target, progress, crew);
  }

  static JsonNode policyOf(RemoteQueue source) {
    return JsonMapper.shared().readTree(source.setting("RedrivePolicy", "{}"));
  }

  String url() {
    return queue.url();
  }

  /** {@link #UNKNOWN} if the queue is gone, down or closed to this key. */
  long count() {
    try {
      return queue.counts().total();
    } catch (UserException e) {
      if (e.getCause() instanceof CallFailedException) return UNKNOWN;
      throw e;
    }
  }

  /**
   * Of all that it holds, given their {@link #count}. Null if they cannot be listed, or are too
   * many.
   */
  @Nullable Set<Long> fingerprints(long count) {
    if (!source.isTideq() || count == UNKNOWN || count > MOST_LISTED) return null;
    if (count == 0) return Set.of();
    try {
      return queue.list().map(DeadLetters::fingerprintOf).collect(toSet());
    } catch (UserException e) {
      if (e.getCause() instanceof CallFailedException) return null;
      throw e;
    }
  }

  private static long fingerprintOf(JsonNode listed) {
    return Hashing.sha256().hashUnencodedChars(listed.path("MessageId").asString()).asLong();
  }

  /** Those with other fingerprints that came from the source. Other queues may share it. */
  List<Note> ownBesides(Set<Long> old) {
    String arn = source.setting("QueueArn", "");
    return queue
        .list()
        .filter(listed -> !old.contains(fingerprintOf(listed)))
        .filter(listed -> listed.path("ReceiveCount").asInt() > 0)
        .map(listed -> queue.peek(listed.path("MessageId").asString()))
        .filter(
            message -> message.at("/Attributes/DeadLetterQueueSourceArn").asString("").equals(arn))
        .map(message -> Note.unsent(Parcel.fromQueue(message)))
        .toList();
  }

  /** Moves what unfinished receives have used up. No receive may be made meanwhile. */
  void rescue() throws IOException {
    var waiting = Stopwatch.createStarted();
    while (source.counts().inFlight() > 0 && waiting.elapsed().compareTo(Drain.PATIENCE) < 0) {
      if (crew.isStopping()) return;
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
    }
    fetchBack();
    moveExhausted();
  }

  /** Moves the noted messages that are dead letters by now. */
  void fetchBack() throws IOException {
    var notes = progress.notes(_ -> true);
    if (notes.isEmpty() || count() <= 0) return;
    for (var note : notes) {
      var message = queue.peek(note.name());
      if (message.has("Revision")) move(queue, Parcel.fromQueue(message));
    }
  }

  /** It goes by the listing, since a receive whose answer was lost has left no note. */
  private void moveExhausted() throws IOException {
    int most = policyOf(source).path("maxReceiveCount").asInt();
    var exhausted =
        source
            .list()
            .filter(listed -> listed.path("ReceiveCount").asInt() >= most)
            .map(listed -> listed.path("MessageId").asString())
            .iterator();
    var heldUp = new HashSet<String>();
    while (!crew.isStopping() && exhausted.hasNext()) {
      var message = source.peek(exhausted.next());
      if (!message.has("Body")) continue;
      var parcel = Parcel.fromQueue(message);
      // A dead letter's count includes its receives in an earlier queue.
      boolean wasReceivedHere =
          !message.path("Attributes").has("DeadLetterQueueSourceArn")
              || progress.noteOf(parcel).isLastReceive();
      if (wasReceivedHere && message.has("Revision") && !heldUp.contains(parcel.group()))
        move(source, parcel);
      else if (source.isFifo()) heldUp.add(parcel.group());
    }
  }

  private void move(RemoteQueue holder, Parcel parcel) throws IOException {
    target.store(List.of(parcel));
    // Its old receipt is void, and that must not read as the work of another.
    progress.note(
        List.of(progress.noteOf(parcel)), note -> note.withReceipt("", note.isLastReceive()));
    var revision = parcel.message().path("Revision");
    var _ =
        holder.call("DeleteMessageById", Map.of("MessageId", parcel.name(), "Revision", revision));
    progress.drop(List.of(progress.noteOf(parcel)));
    crew.count(1);
  }

  @Override
  public void close() {
    queue.close();
  }
}
