package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.stream.Stream;
import com.tidewell.tideq.stream.StreamOutcome;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The attempts at receives that their clients have given up, on one shard.
 *
 * <p>Invariant: a retry begins only once the stream has a note of its call's earlier attempts, and
 * an attempt with a note never begins. Notes are dedup keys, so they outlast any failover or
 * restart, and no number of other retries pushes one out. A tenant that has spent its share of that
 * memory gets none, since its receives must go on.
 */
final class RetriedReceives {
  /** As many keys as a batch of sends may add, and as many attempts as any SDK makes by default. */
  private static final int MOST_NOTES_PER_RETRY = 10;

  enum Outcome {
    MAY_BEGIN,
    /** The call is to be repeated. */
    IN_DOUBT,
    /** The stream is fenced, though the state store may still serve the call's route. */
    STALE_ROUTE
  }

  private record Note(long subject, long attempt, long stamp) {}

  private final Stream stream;

  /** Those that this replica has proposed and not yet applied. */
  private final Set<Note> underWay = new HashSet<>();

  RetriedReceives(Stream stream) {
    this.stream = stream;
  }

  boolean isOvertaken(long subject, long attempt, long stamp) {
    return stream.hasNote(subject, attempt, stamp)
        || (!underWay.isEmpty() && underWay.contains(new Note(subject, attempt, stamp)));
  }

  /** Whether the call is a retry whose earlier attempts are still to be noted. */
  boolean needsNotes(OpenCall call) {
    int number = AttemptStamp.number(call.clientsStamp);
    return number > 1 && !stream.isSealed(call.subject) && !has(noteOf(call, number - 1));
  }

  /** It never answers inside this call. */
  void noteEarlier(OpenCall retry, Consumer<Outcome> done) {
    int number = AttemptStamp.number(retry.clientsStamp);
    var missing =
        IntStream.range(Math.max(1, number - MOST_NOTES_PER_RETRY), number)
            .mapToObj(earlier -> noteOf(retry, earlier))
            .filter(note -> !has(note))
            .toList();
    underWay.addAll(missing);
    Gather.<Note, StreamOutcome>all(
        missing,
        (note, noted) ->
            stream.note(
                note.subject,
                retry.version,
                note.attempt,
                note.stamp,
                retry.streamDeadlineMillis,
                noted),
        outcomes -> {
          missing.forEach(underWay::remove);
          done.accept(outcomeOf(outcomes));
        });
  }

  private boolean has(Note note) {
    return stream.hasNote(note.subject, note.attempt, note.stamp);
  }

  private static Note noteOf(OpenCall call, int number) {
    return new Note(call.subject, call.clientsAttempt, AttemptStamp.of(call.clientsStamp, number));
  }

  private static Outcome outcomeOf(List<StreamOutcome> notes) {
    if (notes.stream().anyMatch(RetriedReceives::isInDoubt)) return Outcome.IN_DOUBT;
    return notes.contains(StreamOutcome.Refused.STALE_VERSION)
        ? Outcome.STALE_ROUTE
        : Outcome.MAY_BEGIN;
  }

  private static boolean isInDoubt(StreamOutcome outcome) {
    return outcome instanceof StreamOutcome.Failed(var why) && why != Proposal.Failure.BUSY;
  }
}
