package com.tidewell.tideq.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A synced file can still lose its name in a power cut. */
public final class Folders {
  private Folders() {}

  /** Makes the name of a new or renamed file durable. */
  public static void syncNameOf(Path file) throws IOException {
    var folder = requireNonNull(file.toAbsolutePath().getParent());
    try (var channel = FileChannel.open(folder, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
