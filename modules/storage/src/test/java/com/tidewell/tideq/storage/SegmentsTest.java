package com.tidewell.tideq.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.storage.local.LocalDisk;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SegmentsTest {
  private static final StorageSettings SETTINGS = StorageSettings.of(256 << 20);

  @Test
  @Timeout(60)
  void surplusSparesGoInStepsUntilOnlyThoseWantedAreLeft(@TempDir Path directory) {
    try (var disk = LocalDisk.open(directory, SETTINGS, _ -> {})) {
      var worker = disk.newWorker("housekeeper");
      var segments = new Segments(disk, SETTINGS, worker);
      for (int number = 1; number <= 3; number++) {
        segments.begin(number, SETTINGS.segmentBytes()).close();
      }
      List.copyOf(segments.newestFirst()).forEach(segments::free);

      var atFirst =
          CompletableFuture.supplyAsync(
              () -> {
                segments.trimSpares(SETTINGS.segmentBytes());
                return disk.list(Segments.DIRECTORY);
              },
              worker);

      assertThat(atFirst.join()).hasSize(3);
      while (CompletableFuture.supplyAsync(() -> disk.list(Segments.DIRECTORY), worker)
              .join()
              .size()
          > 1) {
        Thread.onSpinWait();
      }
      assertThat(segments.spareBytes()).isEqualTo(SETTINGS.segmentBytes());
    }
  }
}
