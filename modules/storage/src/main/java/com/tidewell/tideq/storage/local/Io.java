package com.tidewell.tideq.storage.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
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

  private Io() {}

  static <T extends @Nullable Object> T get(Path subject, Call<T> call) {
    try {
      return call.call();
    } catch (IOException e) {
      throw new UncheckedIOException(subject + ": " + e, e);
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
