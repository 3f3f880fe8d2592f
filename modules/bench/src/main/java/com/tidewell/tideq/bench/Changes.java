package com.tidewell.tideq.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import picocli.CommandLine;

/**
 * Follows the file of {@code --changes}, so that one warm generator can serve many measurements.
 */
final class Changes {
  private static final Duration PERIOD = Duration.ofMillis(50);

  private final Options first;
  private final Consumer<Options> listener;
  private BooleanSupplier isDue = () -> true;
  private String text = "";
  private volatile Options latest;

  Changes(Options first, Consumer<Options> listener) {
    this.first = first;
    this.listener = listener;
    latest = first;
    listener.accept(first);
  }

  /** Any thread may ask. Read from it only those options that the file may change. */
  Options latest() {
    return latest;
  }

  void poll() {
    if (first.changesFile == null || !isDue.getAsBoolean()) return;
    isDue = Session.after(PERIOD);
    try {
      String read = Files.readString(first.changesFile).strip();
      // It is empty while it is being written.
      if (read.isEmpty() || read.equals(text)) return;
      text = read;
      latest = CommandLine.populateCommand(new Options(), text.split("\\s+"));
      listener.accept(latest);
    } catch (IOException | CommandLine.ParameterException e) {
      // A storm of dials can take every file for a moment.
      if (e instanceof IOException && Files.isReadable(first.changesFile) && !text.isEmpty())
        return;
      throw new BenchException("cannot follow --changes: " + e);
    }
  }
}
