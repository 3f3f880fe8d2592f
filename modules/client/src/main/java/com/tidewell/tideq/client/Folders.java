package com.tidewell.tideq.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A synced file can still lose its name in a power cut. */
public final class Folders {
  @FunctionalInterface
  interface Opener {
    FileChannel open(Path folder) throws IOException;
  }

  private Folders() {}

  /** Makes the name of a new or renamed file durable. */
  public static void syncNameOf(Path file) throws IOException {
    syncNameOf(file, folder -> FileChannel.open(folder, StandardOpenOption.READ));
  }

  static void syncNameOf(Path file, Opener opener) throws IOException {
    var folder = requireNonNull(file.toAbsolutePath().getParent());
    try (var channel = opener.open(folder)) {
      channel.force(true);
    } catch (AccessDeniedException _) {
      // A folder that may be written and not listed cannot be synced. The file is whole.
    }
  }
}
