package com.tidewell.tideq.storage.local;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.storage.StorageSettings;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A leak of each transfer's buffer came to about 300 MB. */
@EnabledOnOs(OS.LINUX)
class NativeMemoryTest {
  private static final int BYTES = 256 << 10;
  private static final int THREADS = 200;
  private static final int TIMES = 10;
  private static final long SLACK_BYTES = 100 << 20;

  @TempDir Path directory;

  @Test
  void uncachedReadsLeaveNothingBehind() throws IOException {
    try (var disk = LocalDisk.open(directory, StorageSettings.of(0), _ -> {})) {
      Files.write(directory.resolve("log"), new byte[BYTES]);
      try (var file = Objects.requireNonNull(disk.openToReadUncached("log"))) {
        assertLeavesNothing(() -> assertThat(file.read(0, BYTES).length()).isEqualTo(BYTES));
      }
    }
  }

  @Test
  void directWritesFromTheHeapLeaveNothingBehind() throws IOException {
    var content = new byte[BYTES];
    content[BYTES - 1] = 7;
    try (var disk = LocalDisk.open(directory, StorageSettings.of(0), _ -> {});
        var file = disk.openToWrite("log", true)) {
      assertLeavesNothing(() -> file.write(0, ByteBuffer.wrap(content)));
    }
    assertThat(directory.resolve("log")).hasBinaryContent(content);
  }

  /** On many threads, since one stops leaking once a buffer of its own happens to be aligned. */
  private static void assertLeavesNothing(Runnable transfer) throws IOException {
    long before = bytesOffTheHeap();
    Runnable transfers = () -> IntStream.range(0, TIMES).forEach(_ -> transfer.run());
    for (int i = 0; i < THREADS; i++)
      CompletableFuture.runAsync(transfers, Thread.ofPlatform()::start).join();
    assertThat(bytesOffTheHeap() - before).isLessThan(SLACK_BYTES);
  }

  private static long bytesOffTheHeap() throws IOException {
    String data =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith("VmData"))
            .findAny()
            .orElseThrow();
    return (Long.parseLong(data.replaceAll("\\D", "")) << 10)
        - ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getCommitted();
  }
}
