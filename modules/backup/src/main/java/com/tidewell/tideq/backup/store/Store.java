package com.tidewell.tideq.backup.store;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Objects under names like {@code a/b/c}. Every call blocks, and is safe for any thread. */
public interface Store extends AutoCloseable {
  /** Durably, and whole or not at all. Returns false, and changes nothing, if the name is taken. */
  boolean create(String name, byte[] content) throws IOException;

  /** Null if there is none. */
  byte @Nullable [] read(String name) throws IOException;

  /** The objects and folders right inside that folder, in order. The top one's name is empty. */
  default List<String> list(String folder) throws IOException {
    return list(folder, "");
  }

  /** Those of them whose names sort after that one. */
  List<String> list(String folder, String after) throws IOException;

  /** An absent one is no error. */
  void delete(String name) throws IOException;

  /** For a folder that holds only objects. */
  void deleteFolder(String folder) throws IOException;

  @Override
  void close();
}
