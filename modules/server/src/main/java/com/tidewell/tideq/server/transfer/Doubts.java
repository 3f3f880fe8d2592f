package com.tidewell.tideq.server.transfer;

import com.google.common.collect.EvictingQueue;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.server.UserException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;

/** The messages that were sent and never confirmed: looking for them, or asking the user. */
public final class Doubts {
  /** Of each part. A run that leaves a message in doubt sends few after it. */
  private static final int PAGES_READ = 5;

  /** How long a run may take to come to a message again. */
  private static final Duration WAY_BACK = Duration.ofMinutes(1);

  private Doubts() {}

  /**
   * Notes as stored those that are among a Tideq queue's newest messages, if their dedup IDs may
   * lapse before they are sent again. One that is not there stays in doubt: a worker may have had
   * it.
   */
  static void lookFor(RemoteQueue queue, Progress progress, Crew crew) throws IOException {
    long soonMillis = System.currentTimeMillis() + WAY_BACK.toMillis();
    var sought = new ConcurrentHashMap<String, Note>();
    progress.notes(Note::isInDoubt).forEach(note -> sought.put(note.dedupId(), note));
    if (sought.values().stream().allMatch(note -> note.isRememberedAt(soonMillis))) return;
    var ids = newestOf(queue);
    crew.run(_ -> {
      while (!sought.isEmpty() && !crew.isStopping()) {
        String id = ids.pollLast();
        if (id == null) return;
        var note =
            sought.remove(queue.peek(id).at("/Attributes/MessageDeduplicationId").asString(""));
        if (note != null)
          progress.note(List.of(note), found -> found.at(Note.Stage.STORED, found.sinceMillis()));
      }
    });
  }

  /** None if the key may only send. */
  private static Deque<String> newestOf(RemoteQueue queue) {
    var ids = new ConcurrentLinkedDeque<String>();
    var ofPart = EvictingQueue.<String>create(PAGES_READ * RemoteQueue.PAGE_SIZE);
    try {
      queue
          .pages()
          .forEach(page -> {
            page.forEach(listed -> ofPart.add(listed.path("MessageId").asString()));
            if (page.size() < RemoteQueue.PAGE_SIZE) {
              ids.addAll(ofPart);
              ofPart.clear();
            }
          });
    } catch (UserException e) {
      if (!(e.getCause() instanceof CallFailedException failure) || failure.outcome().isRetryable())
        throw e;
    }
    ids.addAll(ofPart);
    return ids;
  }

  /** Takes it that those named are in the target, and that the others asked about are not. */
  public static void settle(Progress progress, Set<String> arrived) throws IOException {
    var names = progress.notes(_ -> true).stream().map(Note::name).toList();
    var answered =
        progress.notes(note ->
            note.stage() == Note.Stage.ASKED
                || (note.isInDoubt() && arrived.contains(note.name())));
    if (answered.isEmpty()) return;
    for (String name : arrived)
      UserException.require(
          names.contains(name), "--arrived names '" + name + "', which is not in doubt.");
    progress.note(
        answered,
        note ->
            note.at(
                arrived.contains(note.name()) ? Note.Stage.STORED : Note.Stage.UNSENT,
                note.sinceMillis()));
  }

  /**
   * Lets the next answer settle them. A command that has an answer never asks, or to repeat it
   * would settle doubts that nobody has looked into.
   */
  public static void ask(Progress progress) throws IOException {
    progress.note(
        progress.notes(Note::isInDoubt), note -> note.at(Note.Stage.ASKED, note.sinceMillis()));
  }

  /** Lines for the user, who calls each message a {@code noun}. Empty if none is in doubt. */
  public static List<String> describe(Progress progress, String noun) {
    var lines = new ArrayList<String>();
    for (var note : progress.notes(Note::isInDoubt))
      lines.add("  %s %s".formatted(noun, note.name()));
    if (lines.isEmpty()) return lines;
    lines.addFirst("These are in doubt. They were sent, and may or may not have arrived:");
    lines.add(
        "Run the command again soon, with no --arrived: it settles what the target can still tell."
            + " If it names them again, find out which the target or its workers have had, and add"
            + " --arrived A,B,C or --arrived none. The rest are then sent again.");
    return lines;
  }
}
