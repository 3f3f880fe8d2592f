package com.tidewell.tideq.server;

import static java.util.Objects.requireNonNull;

import com.tidewell.tideq.client.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Files that hold secrets. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Writes a new file that only its owner may read. A crash leaves it whole or absent. */
  public static void create(Path file, String text) throws IOException {
    Files.createDirectories(requireNonNull(file.toAbsolutePath().getParent()));
    var draft = file.resolveSibling("." + file.getFileName() + ".new");
    Files.deleteIfExists(draft);
    Files.createFile(
        draft, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      Files.writeString(draft, text, StandardOpenOption.SYNC);
      Files.move(draft, file);
    } finally {
      Files.deleteIfExists(draft);
    }
    Folders.syncNameOf(file);
  }
}
