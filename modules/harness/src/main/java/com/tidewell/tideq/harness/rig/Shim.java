package com.tidewell.tideq.harness.rig;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Steers the library built from {@code shim.c} in one node. Its settings outlast a restart. */
final class Shim {
  static final int STALLED = -1;

  private final Path library;
  private final Path controlFile;
  private final ByteBuffer control;

  Shim(Path library, Path controlFile) throws IOException {
    this.library = library;
    this.controlFile = controlFile;
    try (var channel = FileChannel.open(controlFile, CREATE, READ, WRITE)) {
      control = channel.map(FileChannel.MapMode.READ_WRITE, 0, 3 * Long.BYTES);
    }
    control.order(ByteOrder.nativeOrder());
  }

  static void build(Path library) throws IOException {
    Commands.compile("shim.c", library, "-shared", "-fPIC", "-ldl");
  }

  Map<String, String> environment() {
    return Files.exists(library)
        ? Map.of("LD_PRELOAD", library.toString(), "TIDEQ_SHIM_CONTROL", controlFile.toString())
        : Map.of();
  }

  void offsetClock(int seconds) {
    control.putLong(0, seconds);
  }

  /** Has the monotonic clocks leave that much more out. Call it while the node is stopped. */
  void skip(long nanos) {
    control.putLong(2 * Long.BYTES, control.getLong(2 * Long.BYTES) + nanos);
  }

  void delaySyncs(int millis) {
    control.putLong(Long.BYTES, millis);
  }
}
