package com.tidewell.tideq.base.disk;

import com.tidewell.tideq.base.Loop;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's data directory: files, one sorted database of pages, and threads that may wait for them.
 *
 * <p>Calls block, so after start-up only {@linkplain #newWorker workers} touch files. Any thread
 * may call. A failure is an {@link java.io.UncheckedIOException}, and for lack of room a {@link
 * NoSpaceException}. Names are relative paths.
 */
public interface Disk extends AutoCloseable {
  /** A loop whose tasks may block on this disk. */
  Loop newWorker(String name);

  /** Memory from which aligned files can be written without a copy. It lasts until close. */
  ByteBuffer allocate(int bytes);

  /** The names of the files in a directory, sorted, with the directory in front. */
  List<String> list(String directory);

  /** Null if there is no such file. */
  @Nullable DiskFile openToRead(String name);

  /** The same, for reads that may bypass the page cache and so bring in nothing more than asked. */
  default @Nullable DiskFile openToReadUncached(String name) {
    return openToRead(name);
  }

  /**
   * Opens a file, and creates it and its directory if they are missing.
   *
   * @param aligned whether all writes will be whole blocks, which may then bypass the page cache
   */
  DiskFile openToWrite(String name, boolean aligned);

  /**
   * Atomically replaces the target, whose directory is created if missing. Durable after {@link
   * #syncDirectory}.
   */
  void rename(String from, String to);

  void delete(String name);

  /** Makes the names in a directory durable. The top one is called "". */
  void syncDirectory(String directory);

  /** Durably moves a top-level file or directory, if it exists, into {@code damaged/}. */
  void setAside(String name);

  /** The names of all files below {@code damaged/}, sorted. */
  List<String> setAsideFiles();

  /** What stays the same when a file is written or renamed, and differs in any copy of it. */
  String fingerprint(String name);

  /** What the machine remembers of this disk. It is not on it. */
  Mark mark();

  boolean hasPages();

  /**
   * Opens the database in {@link PageDatabase#DIRECTORY}, and creates it if that is missing.
   *
   * @throws CorruptPagesException if it is damaged, or was found to be during an earlier run
   */
  PageDatabase openPages();

  /** Deletes that database, which must not be open, if it exists. */
  void deletePages();

  long totalBytes();

  long freeBytes();

  /** Stops the workers and closes the database. */
  @Override
  void close();
}
