package com.tidewell.tideq.server.transfer;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.server.UserException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Empties a queue: each worker receives, stores and then deletes. A message is noted from its
 * receive to its delete, so a note that is left at the end is of one that went another way.
 */
public final class Drain {
  /** Messages that stay in flight for longer are not a killed run's. */
  static final Duration PATIENCE = Source.HIDDEN.plusSeconds(5);

  /** A receive that is made or retried later than this after another may find its leases lapsed. */
  private static final Duration OVERDUE = Source.HIDDEN.dividedBy(2);

  private static final int MOST_IDLE_ROUNDS = 4;

  /**
   * The header of the progress.
   *
   * @param targetCreated empty for a file
   * @param deadLetters how many the source's dead-letter queue held at the start
   * @param oldDeadLetters which those were: see {@link DeadLetters#fingerprints}
   * @param isSettled whether the last run ended with every receive of this transfer accounted for
   */
  private record Header(
      String source,
      String target,
      String targetCreated,
      long deadLetters,
      @Nullable Set<Long> oldDeadLetters,
      boolean isSettled) {
    Header with(String newTargetCreated, boolean isNowSettled) {
      return new Header(
          source, target, newTargetCreated, deadLetters, oldDeadLetters, isNowSettled);
    }
  }

  private final RemoteQueue from;
  private final Source source;
  private final Target target;
  private final Progress progress;
  private final Crew crew;
  private final @Nullable DeadLetters deadLetters;
  private final Turns turns = new Turns();
  private final long startMillis = System.currentTimeMillis();

  /** By worker, when it began a receive that has had no answer. */
  private final Map<Integer, Long> unansweredNanos = new ConcurrentHashMap<>();

  /**
   * Whether the dead letters have yet to be compared with the header's. A last receive that has no
   * note may be anyone's, so this is so from the start, unless they could not be counted then.
   */
  private volatile boolean mustCountDeadLetters;

  /**
   * Whether a receive, of this run or an earlier one, may have taken messages that have no note.
   */
  private volatile boolean mayHaveLostReceive;

  private volatile boolean needsRescue;
  private volatile boolean hasFailed;
  private volatile boolean hasMoved;
  private volatile long lastMovedNanos;

  private Drain(RemoteQueue from, Target target, Progress progress, Crew crew) {
    this.from = from;
    this.target = target;
    this.progress = progress;
    this.crew = crew;
    source = new Source(from, progress, crew);
    deadLetters = DeadLetters.of(from, target, progress, crew);
  }

  /** Returns what it has left in the source. */
  public static RemoteQueue.Counts toQueue(
      RemoteQueue from, RemoteQueue to, Progress progress, Crew crew) throws IOException {
    var sameness = Sameness.of(from, to);
    UserException.require(sameness != Sameness.ONE, "those are one and the same queue.");
    if (sameness == Sameness.BOTH_EMPTY) return from.counts();
    takeUp(progress, from, to.arn(), to.created());
    return new Drain(from, new QueueTarget(to, progress, crew), progress, crew)
        .run(to.arn(), to.created());
  }

  /** Returns what it has left in the source. */
  public static RemoteQueue.Counts toFile(RemoteQueue from, Path file, Progress progress, Crew crew)
      throws IOException {
    String path = file.toAbsolutePath().normalize().toString();
    takeUp(progress, from, path, "");
    try (var target = new FileTarget(file, from, progress)) {
      var left = new Drain(from, target, progress, crew).run(path, "");
      target.requireUntouched();
      return left;
    }
  }

  private static @Nullable Header headerOf(Progress progress) {
    return progress.header(Header.class, "source", "target", "targetCreated", "deadLetters");
  }

  /**
   * A target corrects the notes as it opens, so this comes first. A queue that was created again
   * has nothing that was sent to it, but the receives at the source still count.
   */
  private static void takeUp(Progress progress, RemoteQueue from, String target, String created)
      throws IOException {
    var header = headerOf(progress);
    if (header == null) return;
    UserException.require(
        header.source.equals(from.identity()) && header.target.equals(target),
        progress + " is of a transfer with another source or target.");
    if (header.targetCreated.equals(created)) return;
    progress.save(
        header.with(created, header.isSettled),
        progress.notes(_ -> true).stream().map(note -> note.at(Note.Stage.UNSENT, 0)).toList());
  }

  private RemoteQueue.Counts run(String targetName, String targetCreated) throws IOException {
    try (deadLetters) {
      crew.expect(from.counts().total());
      var header = begin(targetName, targetCreated);
      try {
        source.deleteLeftovers();
        if (!from.isTideq())
          giveUp(
              progress.notes(note -> note.isLastReceive() && !note.isInDoubt()),
              "have had their last receive, and go to its dead-letter queue");
        moveAll();
        // Read once, so that a source that is reported as empty has been accounted for.
        var left = from.counts();
        if (!crew.isStopping() && isEmpty(left)) account(header);
        return left;
      } finally {
        end(header);
      }
    }
  }

  private void end(Header header) throws IOException {
    if (!progress.notes(_ -> true).isEmpty()) return;
    if (deadLetters == null || !mustCountDeadLetters) progress.discard();
    else if (unansweredNanos.isEmpty() && !mayHaveLostReceive)
      progress.save(header.with(header.targetCreated, true), progress.notes(_ -> true));
  }

  private Header begin(String targetName, String targetCreated) throws IOException {
    var header = headerOf(progress);
    if (header == null) {
      long dead = deadLetters == null ? DeadLetters.UNKNOWN : deadLetters.count();
      var old = deadLetters == null ? null : deadLetters.fingerprints(dead);
      header = new Header(from.identity(), targetName, targetCreated, dead, old, false);
      mustCountDeadLetters = dead != DeadLetters.UNKNOWN;
    } else {
      mustCountDeadLetters = true;
      mayHaveLostReceive = !header.isSettled;
      needsRescue = mayHaveLostReceive && canRescue();
      header = header.with(targetCreated, false);
    }
    progress.save(header, progress.notes(_ -> true));
    return header;
  }

  private boolean canRescue() {
    return deadLetters != null && from.isTideq();
  }

  private void moveAll() throws IOException {
    int idleRounds = 0;
    do {
      long movedBefore = crew.moved();
      if (needsRescue && deadLetters != null) deadLetters.rescue(hasMoved);
      needsRescue = false;
      lastMovedNanos = System.nanoTime();
      crew.run(this::work);
      idleRounds = needsRescue && crew.moved() == movedBefore ? idleRounds + 1 : 0;
      UserException.require(idleRounds < MOST_IDLE_ROUNDS, from.url() + " answers no receive.");
    } while (needsRescue && !crew.isStopping());
    if (deadLetters != null && canRescue()) deadLetters.fetchBack(hasMoved);
  }

  private void work(int worker) throws IOException {
    while (!crew.isStopping() && mayReceive()) {
      var parcels = receive(worker);
      if (!parcels.isEmpty()) move(parcels);
      else if (needsRescue || isOver()) return;
    }
  }

  private boolean mayReceive() {
    long overdueNanos = System.nanoTime() - OVERDUE.toNanos();
    if (canRescue() && unansweredNanos.values().stream().anyMatch(nanos -> nanos < overdueNanos))
      needsRescue = true;
    return !needsRescue;
  }

  private List<Parcel> receive(int worker) throws IOException {
    long startNanos = System.nanoTime();
    unansweredNanos.put(worker, startNanos);
    try {
      return source.receive(canRescue() ? OVERDUE : BlockingClient.PATIENCE, this::doubtReceive);
    } catch (CallFailedException e) {
      if (e.mayHaveTakenEffect()) doubtReceive();
      if (!canRescue() || !e.outcome().isRetryable()) throw from.explained(e);
      return List.of();
    } catch (IOException | RuntimeException e) {
      doubtReceive();
      throw e;
    } finally {
      if (System.nanoTime() - startNanos > OVERDUE.toNanos()) {
        doubtReceive();
        if (canRescue()) needsRescue = true;
      }
      unansweredNanos.remove(worker);
    }
  }

  private void doubtReceive() {
    mayHaveLostReceive = true;
    mustCountDeadLetters = true;
  }

  private boolean isOver() {
    return isEmpty(from.counts()) || System.nanoTime() - lastMovedNanos > PATIENCE.toNanos();
  }

  private static boolean isEmpty(RemoteQueue.Counts left) {
    return left.visible() + left.inFlight() == 0;
  }

  private void move(List<Parcel> parcels) throws IOException {
    var keys = parcels.stream().map(from.isFifo() ? Parcel::group : Parcel::dedupId);
    try (var _ = source.keepHidden(parcels);
        var _ = turns.await(keys.collect(toSet()))) {
      try {
        // The batch that failed may have been of the same group.
        if (!hasFailed) target.store(parcels);
      } catch (IOException | RuntimeException e) {
        hasFailed = true;
        throw e;
      } finally {
        source.deleteStored(parcels);
      }
    }
    hasMoved = true;
    lastMovedNanos = System.nanoTime();
  }

  /** Fails if a message has left the source by any way but this transfer's delete. */
  private void account(Header header) throws IOException {
    var gone = progress.notes(note -> !note.isInDoubt());
    var strays = gone.stream().filter(this::isStray).toList();
    progress.drop(gone);
    giveUp(strays, "were taken from it by a worker, a purge or its dead-letter queue");
    if (deadLetters == null || !mustCountDeadLetters) return;
    long held = deadLetters.count();
    var old = header.oldDeadLetters;
    var named = held > 0 && old != null ? deadLetters.ownBesides(old) : null;
    // Only now is there something to tell. A run that fails sooner leaves that to the next.
    mustCountDeadLetters = false;
    UserException.require(
        held != DeadLetters.UNKNOWN && (held == 0 || header.deadLetters != DeadLetters.UNKNOWN),
        "the source is empty, but %s could not be counted. A receive whose answer was lost may have made dead letters, which were not copied. Look there, redrive any, and run this again."
            .formatted(deadLetters.url()));
    long gained = held == 0 ? 0 : held - header.deadLetters;
    if (named != null) {
      giveUp(
          named,
          "became dead letters meanwhile, perhaps by a last receive that a worker or a transfer did not finish");
      return;
    }
    UserException.require(
        gained <= 0,
        "the source is empty, but at least the newest %d in %s came there during this transfer, and were not copied. A receive whose answer was lost may have been their last. Redrive them, and run this again."
            .formatted(gained, deadLetters.url()));
    // A total that has not grown proves nothing, since an old letter may have been deleted.
    UserException.require(
        held == 0 || !mayHaveLostReceive,
        "the source is empty, but %s could only be counted, not listed. A receive whose answer was lost may have made dead letters, which were not copied. Look there, redrive any that are new, and run this again."
            .formatted(deadLetters.url()));
  }

  /**
   * An unsent message that a worker took was handled once. An earlier run may have deleted a stored
   * one, unless the source has just refused to repeat that delete though it would remember it.
   */
  private boolean isStray(Note note) {
    if (!note.isStored()) return note.isLastReceive();
    return !note.receipt().isEmpty()
        && (note.sinceMillis() >= startMillis
            || (from.isTideq() && note.isRememberedAt(startMillis)));
  }

  /** Names them once. The next run goes on without them. */
  private void giveUp(List<Note> notes, String fate) throws IOException {
    if (notes.isEmpty()) return;
    progress.drop(notes);
    throw new UserException(
        "these messages of %s %s. The same command goes on without them.\n"
                .formatted(from.url(), fate)
            + notes.stream()
                .map(note ->
                    "  message %s (%s)"
                        .formatted(
                            note.name(), note.isStored() ? "also in the target" : "not copied"))
                .collect(joining("\n")));
  }
}
