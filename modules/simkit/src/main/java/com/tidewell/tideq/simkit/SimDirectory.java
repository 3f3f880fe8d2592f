package com.tidewell.tideq.simkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** The names of a disk's files. A power cut may undo the latest changes that were not synced. */
final class SimDirectory {
  private final List<TreeMap<String, SimFile>> unsyncedPast = new ArrayList<>();
  private TreeMap<String, SimFile> files = new TreeMap<>();

  /** For reading only. */
  NavigableMap<String, SimFile> files() {
    return files;
  }

  /** The files at or below a top-level name. */
  List<String> under(String name) {
    return files.keySet().stream().filter(f -> f.equals(name) || f.startsWith(name + "/")).toList();
  }

  SimFile get(String name) {
    var file = files.get(name);
    if (file == null) throw new UncheckedIOException(new IOException("no file " + name));
    return file;
  }

  void put(String name, SimFile file) {
    remember();
    files.put(name, file);
  }

  void rename(String from, String to) {
    put(to, get(from));
    files.remove(from);
  }

  void delete(String name) {
    remember();
    files.remove(name);
  }

  void sync() {
    unsyncedPast.clear();
  }

  void cutPower(RandomGenerator random) {
    int kept = random.nextInt(unsyncedPast.size() + 1);
    if (kept < unsyncedPast.size()) files = unsyncedPast.get(kept);
    sync();
    files.values().forEach(file -> file.cutPower(random));
  }

  SimDirectory copy(UnaryOperator<SimFile> copier) {
    var copy = new SimDirectory();
    files.forEach((name, file) -> copy.files.put(name, copier.apply(file)));
    return copy;
  }

  private void remember() {
    unsyncedPast.add(new TreeMap<>(files));
  }
}
