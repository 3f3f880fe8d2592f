package com.tidewell.tideq.server.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Multimaps;
import com.tidewell.tideq.client.Folders;
import com.tidewell.tideq.server.PrivateFiles;
import com.tidewell.tideq.server.UserException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Sends a file's messages to a queue, a chunk at a time, and saves how far it has come after each.
 * The messages of one group go to one worker, in order.
 */
public final class FileImport {
  private static final int CHUNK_MESSAGES = 2_000;
  private static final int CHUNK_BYTES = 16 << 20;

  /**
   * What is saved.
   *
   * @param checksum of the first {@code lines}, which are all in the queue
   * @param later the dedup IDs of those further lines that are too
   */
  private record Progress(String queue, String run, long lines, long checksum, Set<String> later) {}

  private final Path progressFile;
  private final QueueTarget target;
  private final Crew crew;
  private final Set<String> later = ConcurrentHashMap.newKeySet();
  private Progress progress;

  private FileImport(Path progressFile, RemoteQueue queue, Crew crew) throws IOException {
    this.progressFile = progressFile;
    this.crew = crew;
    target = new QueueTarget(queue);
    String identity = queue.identity();
    progress =
        Files.exists(progressFile)
            ? load()
            : new Progress(identity, UUID.randomUUID().toString(), 0, 0, Set.of());
    require(progress.queue.equals(identity), "is of another queue");
    later.addAll(progress.later);
  }

  /** Returns how many lines earlier runs had sent. */
  public static long run(Path file, Path progressFile, RemoteQueue queue, Crew crew)
      throws IOException {
    return new FileImport(progressFile, queue, crew).send(file);
  }

  private long send(Path file) throws IOException {
    long skipped = progress.lines;
    UserException.require(Files.isRegularFile(file), file + " is neither a URL nor a plain file.");
    try (var all = Files.lines(file, ISO_8859_1)) {
      crew.expect(all.count() - skipped);
    }
    try (var lines = new MessageLines(file, progress.run)) {
      lines.skipTo(skipped);
      require(
          lines.count() == skipped && lines.checksum() == progress.checksum,
          "is of a file that began with other lines");
      save(skipped, progress.checksum);
      for (var chunk = read(lines); !chunk.isEmpty() && !crew.isStopping(); chunk = read(lines)) {
        send(chunk);
        later.clear();
        save(lines.count(), lines.checksum());
      }
    }
    return skipped;
  }

  private List<Parcel> read(MessageLines lines) throws IOException {
    lines.beginChunk();
    var chunk = new ArrayList<Parcel>();
    for (long bytes = 0; chunk.size() < CHUNK_MESSAGES && bytes < CHUNK_BYTES; ) {
      var parcel = lines.next();
      if (parcel == null) break;
      if (later.contains(parcel.dedupId())) continue;
      chunk.add(parcel);
      bytes += parcel.bytes();
    }
    return chunk;
  }

  private void send(List<Parcel> chunk) throws IOException {
    var byWorker =
        Multimaps.index(
            chunk,
            parcel -> {
              String lane = target.isFifo() ? parcel.group() : parcel.dedupId();
              return Math.floorMod(lane.hashCode(), crew.size());
            });
    try {
      crew.run(worker -> target.store(byWorker.get(worker), this::stored));
    } catch (RuntimeException e) {
      // To mend what was refused may take longer than a dedup window.
      save(progress.lines, progress.checksum);
      throw e;
    }
  }

  private void stored(Parcel parcel) {
    later.add(parcel.dedupId());
    crew.count(1);
  }

  private Progress load() throws IOException {
    try {
      return JsonMapper.shared()
          .readerFor(Progress.class)
          .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .readValue(Files.readAllBytes(progressFile));
    } catch (JacksonException e) {
      throw new UserException(progressFile + " is not the progress of an import.", e);
    }
  }

  private void save(long lines, long checksum) throws IOException {
    progress = new Progress(progress.queue, progress.run, lines, checksum, Set.copyOf(later));
    var draft = Path.of(progressFile + ".new");
    Files.deleteIfExists(draft);
    PrivateFiles.create(draft, JsonMapper.shared().writeValueAsString(progress));
    Files.move(draft, progressFile, StandardCopyOption.ATOMIC_MOVE);
    Folders.syncNameOf(progressFile);
  }

  private void require(boolean holds, String problem) {
    UserException.require(
        holds, progressFile + " " + problem + ". Delete it to import every line anew.");
  }
}
