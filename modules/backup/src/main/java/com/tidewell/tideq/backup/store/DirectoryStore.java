package com.tidewell.tideq.backup.store;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A file for each object. It needs a file system with hard links, which make creation atomic. */
final class DirectoryStore implements Store {
  private static final String DRAFT = ".draft-";

  private final Path root;

  DirectoryStore(Path root) {
    this.root = root;
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    var file = root.resolve(name);
    var folder = Objects.requireNonNull(file.getParent());
    makeFolder(folder);
    var draft = folder.resolve(DRAFT + UUID.randomUUID());
    try {
      Files.write(draft, content);
      sync(draft);
      Files.createLink(file, draft);
    } catch (FileAlreadyExistsException _) {
      return false;
    } finally {
      Files.deleteIfExists(draft);
    }
    sync(folder);
    return true;
  }

  @Override
  public byte @Nullable [] read(String name) throws IOException {
    try {
      return Files.readAllBytes(root.resolve(name));
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  @Override
  public List<String> list(String folder, String after) throws IOException {
    return namesIn(folder).stream()
        .filter(name -> !name.startsWith(DRAFT) && name.compareTo(after) > 0)
        .toList();
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(root.resolve(name));
  }

  @Override
  public void deleteFolder(String folder) throws IOException {
    for (var name : namesIn(folder)) delete(folder + "/" + name);
    delete(folder);
  }

  @Override
  public void close() {}

  private List<String> namesIn(String folder) throws IOException {
    try (var files = Files.list(root.resolve(folder))) {
      return files.map(file -> String.valueOf(file.getFileName())).sorted().toList();
    } catch (NoSuchFileException | NotDirectoryException _) {
      return List.of();
    }
  }

  /** Never the root: its absence may be that of a mount. */
  private void makeFolder(Path folder) throws IOException {
    if (Files.isDirectory(folder)) return;
    if (folder.equals(root)) throw new IOException(root + " is not a directory");
    var parent = Objects.requireNonNull(folder.getParent());
    makeFolder(parent);
    Files.createDirectories(folder);
    sync(parent);
  }

  private static void sync(Path path) throws IOException {
    try (var channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
