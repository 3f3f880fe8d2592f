package com.tidewell.tideq.server.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.server.PrivateFiles;
import com.tidewell.tideq.server.UserException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.function.Consumer;

/** Appends messages to a file of {@link MessageLines}, unless they are among its last million. */
final class FileTarget implements Target, Closeable {
  private static final int REMEMBERED = 1_000_000;
  private static final String LINE_START = "{\"MessageId\":";

  /** A message of 1 MiB, all escaped. */
  private static final int LONGEST_LINE_BYTES = 8 << 20;

  private final FileChannel channel;
  private final MessageLines lines;
  private final SequencedSet<UUID> recent = new LinkedHashSet<>();
  private final Object syncing = new Object();
  private long syncedBytes;

  /** After a failed write or sync, no later success would prove anything. */
  private volatile boolean isBroken;

  FileTarget(Path file) throws IOException {
    if (!Files.exists(file)) PrivateFiles.create(file, "");
    UserException.require(Files.isRegularFile(file), file + " is not a plain file.");
    channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
    // To close it would end the lock too.
    lines = new MessageLines(file, "");
    UserException.require(channel.tryLock() != null, "another export is writing to " + file);
    endLastLine();
    for (var parcel = lines.next(); parcel != null; parcel = lines.next()) remember(parcel);
  }

  @Override
  public void store(List<Parcel> parcels, Consumer<Parcel> stored) throws IOException {
    var texts = parcels.stream().map(FileTarget::lineOf).toList();
    syncThrough(append(parcels, texts));
    parcels.forEach(stored);
  }

  /** Returns the file's new size. */
  private synchronized long append(List<Parcel> parcels, List<byte[]> texts) throws IOException {
    try {
      for (int i = 0; i < parcels.size() && !isBroken; i++) {
        if (remember(parcels.get(i))) Channels.newOutputStream(channel).write(texts.get(i));
      }
      return channel.position();
    } catch (IOException e) {
      isBroken = true;
      throw e;
    }
  }

  /** One sync serves all the threads that have waited for the last. */
  private void syncThrough(long bytes) throws IOException {
    synchronized (syncing) {
      if (isBroken) throw new IOException("the file could not be written");
      if (syncedBytes >= bytes) return;
      try {
        long written = channel.position();
        channel.force(true);
        syncedBytes = written;
      } catch (IOException e) {
        isBroken = true;
        throw e;
      }
    }
  }

  /** Returns whether it is new. */
  @CanIgnoreReturnValue
  private boolean remember(Parcel parcel) {
    if (recent.size() > REMEMBERED) recent.removeFirst();
    return recent.add(UUID.nameUUIDFromBytes(parcel.dedupId().getBytes(UTF_8)));
  }

  /** Cuts off a line that an export left unfinished. Its message is still in its queue. */
  private void endLastLine() throws IOException {
    channel.position(Math.max(0, channel.size() - LONGEST_LINE_BYTES));
    var tail = new String(Channels.newInputStream(channel).readAllBytes(), ISO_8859_1);
    String last = tail.substring(tail.lastIndexOf('\n') + 1);
    if (MessageLines.parse(last.getBytes(ISO_8859_1)) != null)
      Channels.newOutputStream(channel).write('\n');
    else if (last.startsWith(LINE_START) || LINE_START.startsWith(last))
      channel.truncate(channel.size() - last.length());
  }

  private static byte[] lineOf(Parcel parcel) {
    var line = parcel.message().objectNode();
    for (String member : List.of("MessageId", "Body", "Attributes", "MessageAttributes")) {
      if (parcel.message().has(member)) line.set(member, parcel.message().get(member));
    }
    return (line + "\n").getBytes(UTF_8);
  }

  @Override
  public void close() throws IOException {
    lines.close();
    channel.close();
  }
}
