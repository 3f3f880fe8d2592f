package com.tidewell.tideq.server.transfer;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.server.UserException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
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
    try {
      // An empty one is listed too, to learn whether this key may.
      var listed = queue.list().map(DeadLetters::fingerprintOf).collect(toSet());
      return count == 0 ? Set.of() : listed;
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

  /**
   * Moves what unfinished receives have used up. No receive may be made meanwhile, nor afterwards
   * if it throws.
   *
   * @param mayBeLate see {@link #fetchBack}
   */
  void rescue(boolean mayBeLate) throws IOException {
    awaitLapse(() -> source.counts().inFlight() == 0);
    fetchBack(mayBeLate);
    var leased = moveExhausted();
    if (leased.isEmpty()) return;
    awaitLapse(() -> leased.stream().map(source::peek).noneMatch(DeadLetters::isInFlight));
    fetchBack(mayBeLate);
    leased.retainAll(moveExhausted());
    if (crew.isStopping() || !source.isFifo()) return;
    requireNone(
        leased,
        "are still in flight after their last receive, which may have been this transfer's. Their groups must not go on without them. Stop the queue's workers, see that %s is up, and run this again."
            .formatted(url()));
  }

  /** Leases stand still while the source is down, so only seconds in which it answers count. */
  private void awaitLapse(BooleanSupplier hasLapsed) {
    for (int seconds = 0; seconds < Drain.PATIENCE.toSeconds(); seconds++) {
      if (crew.isStopping() || hasLapsed.getAsBoolean()) return;
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
    }
  }

  static boolean isInFlight(JsonNode message) {
    return message.path("State").asString("").equals("InFlight");
  }

  /**
   * One in flight with no time left is on its way to the dead-letter queue. Unless it has a note,
   * it will not be fetched back, so its group may go on.
   */
  static boolean isWorthAwaiting(JsonNode listed, boolean isNoted) {
    long seconds = listed.path("VisibleInSeconds").asLong();
    return seconds <= Drain.PATIENCE.toSeconds() && (seconds > 0 || isNoted);
  }

  /**
   * Moves the noted messages that are dead letters by now.
   *
   * @param mayBeLate whether this run has moved any that it received
   */
  void fetchBack(boolean mayBeLate) throws IOException {
    var notes = progress.notes(_ -> true);
    if (notes.isEmpty() || !mayHoldAnyOf(notes)) return;
    var late = new ArrayList<String>();
    var held = new ArrayList<String>();
    var heldUp = new HashSet<String>();
    for (var note : notes) {
      var message = queue.peekUnlessRefused(note.name());
      if (source.isFifo() && !note.isStored() && isInFlight(message)) {
        held.add(note.name());
        heldUp.add(Parcel.fromQueue(message).group());
      }
      if (!message.has("Revision") || heldUp.contains(Parcel.fromQueue(message).group())) continue;
      move(queue, Parcel.fromQueue(message));
      if (mayBeLate && source.isFifo() && !note.isStored()) late.add(note.name());
    }
    requireNone(
        late,
        "were moved out of its dead-letter queue, perhaps behind later ones of their groups. The same command goes on from here.");
    requireNone(held, "are in flight in %s. Run this again when they are not.".formatted(url()));
  }

  /** A queue that is down gives its messages later, and then their groups must not have gone on. */
  private boolean mayHoldAnyOf(List<Note> notes) {
    try {
      return queue.counts().total() > 0;
    } catch (UserException e) {
      if (!(e.getCause() instanceof CallFailedException failure)) throw e;
      if (source.isFifo() && failure.outcome().isRetryable())
        requireNone(
            notes.stream()
                .filter(note -> !note.isStored() && !source.holds(note.name()))
                .map(Note::name)
                .toList(),
            "may be in %s, which does not answer. Run this again when it does.".formatted(url()));
      return false;
    }
  }

  private void requireNone(Collection<String> ids, String state) {
    UserException.require(
        ids.isEmpty(),
        "these messages of %s %s".formatted(source.url(), state)
            + ids.stream().map(id -> "\n  message " + id).collect(joining()));
  }

  /**
   * It goes by the listing, since a receive whose answer was lost has left no note. Returns those
   * that it could not move, under a lease that is short enough to be this transfer's.
   */
  private Set<String> moveExhausted() throws IOException {
    int most = policyOf(source).path("maxReceiveCount").asInt();
    var exhausted =
        source.list().filter(listed -> listed.path("ReceiveCount").asInt() >= most).iterator();
    var heldUp = new HashSet<String>();
    var leased = new LinkedHashSet<String>();
    while (!crew.isStopping() && exhausted.hasNext()) {
      var listed = exhausted.next();
      var message = source.peek(listed.path("MessageId").asString());
      if (!message.has("Body")) continue;
      var parcel = Parcel.fromQueue(message);
      boolean isNoted = progress.noteOf(parcel).isLastReceive();
      // A dead letter's count includes its receives in an earlier queue.
      boolean wasReceivedHere =
          !message.path("Attributes").has("DeadLetterQueueSourceArn") || isNoted;
      if (wasReceivedHere && isInFlight(message) && isWorthAwaiting(listed, isNoted))
        leased.add(parcel.name());
      if (wasReceivedHere && message.has("Revision") && !heldUp.contains(parcel.group()))
        move(source, parcel);
      else if (source.isFifo()) heldUp.add(parcel.group());
    }
    return leased;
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
