package com.tidewell.tideq.storage.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.disk.NoSpaceException;
import com.tidewell.tideq.base.disk.PageChange;
import com.tidewell.tideq.base.disk.PageDatabase;
import com.tidewell.tideq.storage.StorageSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Real files that are links to {@code /dev/full}, where every write finds no space. */
@EnabledOnOs(OS.LINUX)
class NoSpaceTest {
  @Test
  void allocationThatFailsSaysWhy(@TempDir Path dir) {
    assertThatThrownBy(() -> Fallocate.allocate(dir.resolve("absent"), 512))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("absent: open failed with errno 2");
    assertThatThrownBy(() -> Fallocate.allocate(Files.createFile(dir.resolve("file")), -1))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("file: posix_fallocate failed with errno 22");
  }

  private static final Path FULL = Path.of("/dev/full");
  private static final StorageSettings SETTINGS = StorageSettings.of(0);

  @TempDir Path directory;

  @Test
  void writeWithoutRoomIsToldFromAFailedSync() throws IOException {
    Files.createSymbolicLink(directory.resolve("file"), FULL);
    try (var disk = LocalDisk.open(directory, SETTINGS, _ -> {});
        var file = disk.openToWrite("file", false)) {
      assertThatThrownBy(() -> file.write(0, ByteBuffer.allocate(512)))
          .isInstanceOf(NoSpaceException.class);
      assertThatThrownBy(file::sync).isExactlyInstanceOf(UncheckedIOException.class);
    }
  }

  @Test
  @Timeout(60)
  void pagesThatFoundNoRoomAreFlushedByARepeat() throws IOException {
    var key = Bytes.utf8("key");
    var batch = List.<PageChange>of(new PageChange.Put(key, Bytes.utf8("value")));
    try (var disk = LocalDisk.open(directory, SETTINGS, _ -> {})) {
      var pages = disk.openPages();
      var tables = new ArrayList<Path>();
      for (int number = 1; number < 100; number++) {
        var table = directory.resolve("pages", String.format(Locale.ROOT, "%06d.sst", number));
        tables.add(Files.createSymbolicLink(table, FULL));
      }
      pages.write(batch);
      assertThatThrownBy(pages::flush).isInstanceOf(NoSpaceException.class);
      assertThat(pages.get(key)).isEqualTo(Bytes.utf8("value"));

      for (var table : tables) if (Files.isSymbolicLink(table)) Files.deleteIfExists(table);
      while (!flushes(pages)) Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
      pages.write(batch);
    }

    try (var disk = LocalDisk.open(directory, SETTINGS, _ -> {})) {
      assertThat(disk.openPages().get(key)).isEqualTo(Bytes.utf8("value"));
    }
  }

  @Test
  void pagesAreReadUntilThereIsRoomToOpenThemForWriting() {
    var key = Bytes.utf8("key");
    try (var pages = open(RocksPages.Mode.CREATE)) {
      pages.write(List.of(new PageChange.Put(key, Bytes.utf8("old"))));
      pages.flush();
    }
    var change = List.<PageChange>of(new PageChange.Put(key, Bytes.utf8("new")));
    var hasRoom = new AtomicBoolean();
    Supplier<PageDatabase> toWrite =
        () -> {
          if (!hasRoom.get()) throw new NoSpaceException("full", null);
          return open(RocksPages.Mode.OPEN);
        };

    try (var pages = new RoomlessPages(open(RocksPages.Mode.INSPECT), toWrite);
        var before = pages.snapshot()) {
      pages.snapshot().close();
      assertThatThrownBy(() -> pages.write(change)).isInstanceOf(NoSpaceException.class);
      assertThat(pages.get(key)).isEqualTo(Bytes.utf8("old"));

      hasRoom.set(true);
      pages.write(change);
      pages.flush();

      assertThat(pages.get(key)).isEqualTo(Bytes.utf8("new"));
      assertThat(before.get(key)).isEqualTo(Bytes.utf8("old"));
    }
    try (var pages = open(RocksPages.Mode.OPEN)) {
      assertThat(pages.get(key)).isEqualTo(Bytes.utf8("new"));
    }
  }

  private RocksPages open(RocksPages.Mode mode) {
    return RocksPages.open(directory, mode, SETTINGS.pageCacheBytes(), 32);
  }

  private static boolean flushes(PageDatabase pages) {
    try {
      pages.flush();
      return true;
    } catch (NoSpaceException _) {
      return false;
    }
  }
}
