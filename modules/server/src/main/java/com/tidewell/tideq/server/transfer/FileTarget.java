package com.tidewell.tideq.server.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.server.PrivateFiles;
import com.tidewell.tideq.server.UserException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Appends messages to a file of {@link MessageLines}, unless they are among its last million. */
final class FileTarget implements Target, Closeable {
  private static final int REMEMBERED = 1_000_000;

  private final Path file;
  private final @Nullable Object fileKey;
  private final FileChannel channel;
  private final MessageLines lines;
  private final SequencedSet<UUID> recent = new LinkedHashSet<>();
  private final AppendedFile appended;
  private final Progress progress;

  FileTarget(Path file, RemoteQueue source, Progress progress) throws IOException {
    this.progress = progress;
    this.file = file;
    UserException.require(!progress.isAt(file), "--progress-file needs a file of its own.");
    if (!Files.exists(file)) PrivateFiles.create(file, "");
    UserException.require(Files.isRegularFile(file), file + " is not a plain file.");
    fileKey = Progress.keyOf(file);
    channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
    // To close it would end the lock too.
    lines = new MessageLines(file, "", /* namesByContent= */ false);
    UserException.require(channel.tryLock() != null, "another export is writing to " + file);
    TornLine.cutOff(channel, source, progress);
    // The file alone says what it has: it may have been removed or replaced since the last run.
    var lacked = new HashMap<String, Note>();
    progress.notes(Note::isStored).forEach(note -> lacked.put(note.dedupId(), note));
    for (var parcel = lines.next(); parcel != null; parcel = lines.next()) {
      remember(parcel);
      lacked.remove(parcel.dedupId());
    }
    progress.note(lacked.values(), note -> note.at(Note.Stage.UNSENT, 0));
    endLastLine();
    // A write at a position would fill a file that was emptied meanwhile with zeros.
    appended = new AppendedFile(FileChannel.open(file, StandardOpenOption.APPEND));
  }

  @Override
  public void store(List<Parcel> parcels) throws IOException {
    var left = parcels.stream().filter(parcel -> !progress.noteOf(parcel).isStored()).toList();
    append(left, left.stream().map(FileTarget::lineOf).toList());
    appended.sync();
    long millis = System.currentTimeMillis();
    progress.note(left, parcel -> progress.noteOf(parcel).at(Note.Stage.STORED, millis));
  }

  /** A batch counts only if the file was in its place both before and after the write. */
  private synchronized void append(List<Parcel> parcels, List<byte[]> texts) throws IOException {
    requireUntouched();
    long startBytes = channel.size();
    for (int i = 0; i < parcels.size(); i++) {
      if (remember(parcels.get(i))) appended.append(texts.get(i));
    }
    if (isUntouched()) return;
    // The batch stays in its queue, so a file that was only renamed must not keep it.
    if (appended.isAsWritten()) channel.truncate(startBytes).force(true);
    throw touched();
  }

  synchronized void requireUntouched() throws IOException {
    if (!isUntouched()) throw touched();
  }

  /** The lock keeps out no editor, and what is written to a file that one has replaced is lost. */
  private boolean isUntouched() throws IOException {
    try {
      return appended.isAsWritten() && Objects.equals(fileKey, Progress.keyOf(file));
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private UserException touched() {
    return new UserException(
        file
            + " was moved, replaced or changed by another program, and may lack messages that were written before. The rest are still in their queue.");
  }

  /** Returns whether it is new. */
  @CanIgnoreReturnValue
  private boolean remember(Parcel parcel) {
    if (recent.size() > REMEMBERED) recent.removeFirst();
    return recent.add(UUID.nameUUIDFromBytes(parcel.dedupId().getBytes(UTF_8)));
  }

  private void endLastLine() throws IOException {
    if (channel.size() == 0) return;
    if (Channels.newInputStream(channel.position(channel.size() - 1)).read() != '\n')
      Channels.newOutputStream(channel).write('\n');
  }

  static byte[] lineOf(Parcel parcel) {
    var line = parcel.message().objectNode();
    for (String member : List.of("MessageId", "Body", "Attributes", "MessageAttributes")) {
      if (parcel.message().has(member)) line.set(member, parcel.message().get(member));
    }
    return (line + "\n").getBytes(UTF_8);
  }

  @Override
  public void close() throws IOException {
    lines.close();
    appended.close();
    channel.close();
  }
}
