package com.tidewell.tideq.storage.local;

import com.tidewell.tideq.base.disk.NoSpaceException;
import com.tidewell.tideq.base.disk.UnreadableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;

/** Turns the checked exceptions of files into the unchecked ones that a disk promises. */
final class Io {
  @FunctionalInterface
  interface Call<T extends @Nullable Object> {
    T call() throws IOException;
  }

  @FunctionalInterface
  interface Action {
    void run() throws IOException;
  }

  /** A write can fail for lack of room while the file system still shows this much. */
  private static final long NEXT_TO_NOTHING_BYTES = 1 << 20;

  private Io() {}

  /** For a call that takes room. Never for a sync, whose failure may have lost earlier writes. */
  static <T> T take(Path subject, Call<T> call) {
    try {
      return call.call();
    } catch (IOException e) {
      throw failureToTake(subject, e);
    }
  }

  static RuntimeException failureToTake(Path subject, IOException cause) {
    var e = failure(subject, cause);
    return isOutOfSpace(subject, e) ? new NoSpaceException(String.valueOf(e.getMessage()), e) : e;
  }

  static UncheckedIOException failure(Path subject, IOException cause) {
    return new UncheckedIOException(subject + ": " + cause, cause);
  }

  /** Java hides the error's number. Its text depends on the locale, and free space can return. */
  private static boolean isOutOfSpace(Path subject, UncheckedIOException e) {
    var directory = subject.resolveSibling("").toFile();
    return saysNoSpace(e)
        || (directory.getTotalSpace() > 0 && directory.getUsableSpace() < NEXT_TO_NOTHING_BYTES);
  }

  static boolean saysNoSpace(UncheckedIOException e) {
    String text = String.valueOf(e.getMessage());
    return text.contains("No space left on device") || text.contains("Disk quota exceeded");
  }

  static <T extends @Nullable Object> T get(Path subject, Call<T> call) {
    try {
      return call.call();
    } catch (IOException e) {
      throw failure(subject, e);
    }
  }

  /** For a read of an open file. */
  static <T> T read(Path subject, Call<T> call) {
    try {
      return call.call();
    } catch (IOException e) {
      throw new UnreadableException(subject + ": " + e, e);
    }
  }

  /** Unlike {@link Files#exists}, it takes no error for the file's absence. */
  static boolean exists(Path path) {
    try {
      var _ = Files.readAttributes(path, BasicFileAttributes.class);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw failure(path, e);
    }
  }

  static void run(Path subject, Action action) {
    get(
        subject,
        () -> {
          action.run();
          return subject;
        });
  }
}
