package com.tidewell.tideq.server.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.tidewell.tideq.client.Folders;
import com.tidewell.tideq.server.PrivateFiles;
import com.tidewell.tideq.server.UserException;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What one run of a transfer leaves for the next: a header, and a {@link Note} of each message that
 * is under way. It holds no bodies. Any number of threads may use it, and one process.
 *
 * <p>Its file has a line of JSON for the header, and then one for each change: a note, or the dedup
 * ID of one that is dropped.
 */
public final class Progress implements Closeable {
  private static final int CHANGES_PER_REWRITE = 50_000;
  private static final JsonMapper JSON =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build();

  private final @Nullable Path path;
  private final Map<String, Note> notes = new LinkedHashMap<>();
  private @Nullable JsonNode header;
  private volatile @Nullable AppendedFile file;

  /** The first change rewrites the file, whose last line may be torn. */
  private int changes = CHANGES_PER_REWRITE;

  private Progress(@Nullable Path path) {
    this.path = path;
  }

  /** One that ends with this process. */
  public static Progress unsaved() {
    return new Progress(null);
  }

  /** Changes nothing in an existing file by itself, since it may be another's. */
  public static Progress open(Path path) throws IOException {
    if (!Files.exists(path)) PrivateFiles.create(path, "");
    UserException.require(Files.isRegularFile(path), path + " is not a plain file.");
    var key = keyOf(path);
    var channel = FileChannel.open(path, READ, WRITE);
    try {
      UserException.require(
          channel.tryLock() != null && Objects.equals(key, keyOf(path)),
          "this transfer is running already: another process holds " + path);
      var progress = new Progress(path);
      progress.read(channel);
      progress.file = new AppendedFile(channel);
      return progress;
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  static @Nullable Object keyOf(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  private void read(FileChannel channel) throws IOException {
    var lines = new BufferedReader(new InputStreamReader(Channels.newInputStream(channel), UTF_8));
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      try {
        var value = JSON.readTree(line);
        if (header == null) header = value;
        else if (value.isString()) notes.remove(value.asString());
        else notes.put(value.required("dedupId").asString(), JSON.treeToValue(value, Note.class));
      } catch (JacksonException e) {
        // A crash tears the last line, or leaves a hole. Nothing from there on was synced.
        if (header != null && (line.contains("\0") || lines.readLine() == null)) return;
        throw foreign(e);
      }
    }
  }

  boolean isAt(Path other) throws IOException {
    return path != null && Files.exists(other) && Files.isSameFile(path, other);
  }

  /** Null if no earlier run has left one. */
  synchronized <T> @Nullable T header(Class<T> type, String... requiredMembers) {
    if (header == null) return null;
    try {
      for (String member : requiredMembers) header.required(member);
      return JSON.treeToValue(header, type);
    } catch (JacksonException e) {
      throw foreign(e);
    }
  }

  private UserException foreign(JacksonException cause) {
    return new UserException(this + " is not the progress of this transfer.", cause);
  }

  /** Replaces all that it holds, at once and durably. */
  synchronized void save(Object newHeader, List<Note> kept) throws IOException {
    JsonNode tree = JSON.valueToTree(newHeader);
    if (path != null) replace(path, tree + "\n" + linesOf(kept));
    header = tree;
    notes.clear();
    kept.forEach(note -> notes.put(note.dedupId(), note));
    changes = 0;
  }

  private void replace(Path place, String text) throws IOException {
    // Other threads may be about to sync the file that is closed here.
    sync();
    // Any fixed name could be a file of the user's.
    var draft = place.resolveSibling(".tideq-progress-" + UUID.randomUUID());
    PrivateFiles.create(draft, text);
    var channel = FileChannel.open(draft, READ, WRITE);
    var _ = channel.lock();
    Files.move(draft, place, StandardCopyOption.ATOMIC_MOVE);
    try (var _ = file) {
      Folders.syncNameOf(place);
      file = new AppendedFile(channel);
    }
  }

  /** In the order in which their messages were first noted. */
  synchronized List<Note> notes(Predicate<Note> wanted) {
    return notes.values().stream().filter(wanted).toList();
  }

  synchronized Note noteOf(Parcel parcel) {
    return Objects.requireNonNullElseGet(notes.get(parcel.dedupId()), () -> Note.unsent(parcel));
  }

  /** The change outlives this process, and after {@link #sync} a power cut too. */
  synchronized <T> void note(Collection<T> items, Function<T, Note> newNote) throws IOException {
    var changed = items.stream().map(newNote).toList();
    append(changed);
    changed.forEach(note -> notes.put(note.dedupId(), note));
  }

  /** Spares a note that has changed since, as when its message was received again. */
  synchronized void drop(List<Note> ended) throws IOException {
    var ids =
        ended.stream()
            .filter(note -> note.equals(notes.get(note.dedupId())))
            .map(Note::dedupId)
            .toList();
    append(ids);
    ids.forEach(notes::remove);
  }

  private void append(List<?> values) throws IOException {
    if (values.isEmpty()) return;
    if (changes >= CHANGES_PER_REWRITE) save(Objects.requireNonNull(header), notes(_ -> true));
    changes += values.size();
    var current = file;
    if (current != null) current.append(linesOf(values).getBytes(UTF_8));
  }

  private static String linesOf(List<?> values) {
    var text = new StringBuilder();
    values.forEach(value -> text.append(JSON.writeValueAsString(value)).append('\n'));
    return text.toString();
  }

  void sync() throws IOException {
    var current = file;
    if (current != null) current.sync();
  }

  /** Says that a next run needs none of it, so that its file goes when it is closed. */
  synchronized void discard() {
    header = null;
  }

  @Override
  public synchronized void close() throws IOException {
    try (var _ = file) {
      if (path != null && header == null) Files.deleteIfExists(path);
      else sync();
    }
  }

  @Override
  public String toString() {
    return String.valueOf(path);
  }
}
