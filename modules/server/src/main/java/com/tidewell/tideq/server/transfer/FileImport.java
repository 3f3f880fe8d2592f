package com.tidewell.tideq.server.transfer;

import com.google.common.collect.Lists;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.transfer.Note.Stage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Sends a file's messages to a queue, a chunk at a time. The progress has a checksum of the
 * finished chunks, and notes of the present one.
 */
public final class FileImport {
  static final int CHUNK_MESSAGES = 2_000;
  static final int CHUNK_BYTES = 16 << 20;

  /** A chunk that is resumed may have so many more, where a refused line was split. */
  private static final int MOST_SPLIT_LINES = 100_000;

  private static final String OTHER_LINES = "is of a file that began with other lines";

  /**
   * The header of the progress.
   *
   * @param site as {@link RemoteQueue#site}, and null if 0.4.0 began the import
   * @param checksum of the first {@code lines}, which are all in the queue
   * @param namesByContent false if a release that read lines by other rules began the import
   */
  private record Header(
      String queue,
      @Nullable List<String> site,
      String run,
      long lines,
      long checksum,
      boolean namesByContent) {
    Header after(long newLines, long newChecksum) {
      return new Header(queue, site, run, newLines, newChecksum, namesByContent);
    }

    Header at(List<String> newSite) {
      return new Header(queue, newSite, run, lines, checksum, namesByContent);
    }

    boolean mayBeAt(List<String> other) {
      return site == null || site.isEmpty() || !Collections.disjoint(site, other);
    }
  }

  private final Progress progress;
  private final RemoteQueue queue;
  private final Crew crew;
  private final Header start;

  private FileImport(Progress progress, RemoteQueue queue, Crew crew) {
    this.progress = progress;
    this.queue = queue;
    this.crew = crew;
    var site = queue.site();
    var saved =
        Objects.requireNonNullElse(
            progress.header(Header.class, "queue", "run", "lines", "checksum"),
            new Header(queue.identity(), site, UUID.randomUUID().toString(), 0, 0, true));
    UserException.require(
        saved.namesByContent,
        progress
            + " is of an import that an earlier release began. Finish it with that release's tideq, or delete the file to import every line anew, even those that were sent.");
    require(saved.queue.equals(queue.identity()), "is of another queue");
    require(
        saved.mayBeAt(site),
        "is of this queue's copy at other addresses, such as a rehearsal's, or this node is not yet upgraded");
    start = saved.at(site);
  }

  /** Returns how many lines earlier runs had sent. */
  public static long run(Path file, Progress progress, RemoteQueue queue, Crew crew)
      throws IOException {
    return new FileImport(progress, queue, crew).send(file);
  }

  private long send(Path file) throws IOException {
    try (var lines = new MessageLines(file, start.run, /* namesByContent= */ true);
        var all = Files.lines(file, StandardCharsets.ISO_8859_1)) {
      lines.skipTo(start.lines);
      require(lines.count() == start.lines && lines.checksum() == start.checksum, OTHER_LINES);
      var chunk = resume(lines);
      var target = new QueueTarget(queue, progress, crew);
      long skipped = start.lines + progress.notes(Note::isStored).size();
      crew.expect(all.count() - skipped);
      while (!chunk.isEmpty()) {
        target.storeChunk(chunk);
        if (crew.isStopping()) break;
        progress.save(start.after(lines.count(), lines.checksum()), List.of());
        chunk = read(lines, Set.of());
      }
      return skipped;
    }
  }

  /** Reads the chunk that was under way, and gives its notes their present line numbers. */
  private List<Parcel> resume(MessageLines lines) throws IOException {
    var sent = new HashSet<String>();
    progress.notes(note -> note.stage() != Stage.UNSENT).forEach(note -> sent.add(note.dedupId()));
    var chunk = read(lines, sent);
    var found = new ArrayList<Note>();
    for (var parcel : chunk) {
      if (sent.contains(parcel.dedupId())) found.add(progress.noteOf(parcel).named(parcel.name()));
    }
    require(found.size() == sent.size() && keepsSentLines(chunk, sent), OTHER_LINES);
    progress.save(start.after(start.lines, start.checksum), found);
    return chunk;
  }

  private boolean keepsSentLines(List<Parcel> chunk, Set<String> sent) {
    var sentLines = new SentLines<JsonNode>(start.lines + 1);
    for (var parcel : chunk) {
      if (sent.contains(parcel.dedupId()))
        sentLines.add(Long.parseLong(progress.noteOf(parcel).name()), parcel.message());
    }
    return sentLines.areKeptIn(Lists.transform(chunk, Parcel::message));
  }

  /** A chunk may grow while it lacks some of those sent, since a mended line can be longer. */
  private List<Parcel> read(MessageLines lines, Set<String> sent) throws IOException {
    lines.beginChunk();
    var chunk = new LinkedHashMap<String, Parcel>();
    var missing = new HashSet<>(sent);
    long unsentBytes = 0;
    boolean mayEndEarly = true;
    while (chunk.size() < CHUNK_MESSAGES + MOST_SPLIT_LINES + sent.size()
        && unsentBytes < 2 * CHUNK_BYTES) {
      boolean isFull = chunk.size() >= CHUNK_MESSAGES + sent.size() || unsentBytes >= CHUNK_BYTES;
      if (mayEndEarly && isFull && missing.isEmpty()) {
        if (keepsSentLines(List.copyOf(chunk.values()), sent)) break;
        // A new line has taken the dedup ID of an equal one, which is further on.
        mayEndEarly = false;
      }
      var parcel = lines.next();
      if (parcel == null) break;
      // An earlier release may have sent such a line, and then it can no longer be mended.
      if (!sent.contains(parcel.dedupId()))
        MessageLines.requireSendableAsWritten(parcel.message(), parcel.label());
      chunk.putIfAbsent(parcel.dedupId(), parcel);
      if (!missing.remove(parcel.dedupId())) unsentBytes += parcel.bytes();
    }
    return List.copyOf(chunk.values());
  }

  private void require(boolean holds, String problem) {
    UserException.require(
        holds,
        progress
            + " "
            + problem
            + ". Delete it to import every line anew, even those that were sent.");
  }
}
