package com.tidewell.tideq.storage.local;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.disk.Mark;
import com.tidewell.tideq.base.disk.PageChange;
import com.tidewell.tideq.storage.StorageSettings;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenPageFilesTest {
  private static final int FILES = 400;
  private static final int SHARE = 128;

  @Test
  void pagesInManyFilesKeepOnlyTheirShareOpen(@TempDir Path directory) throws IOException {
    try (var disk = LocalDisk.open(directory, StorageSettings.of(0), SHARE, Mark::blank, _ -> {})) {
      var pages = disk.openPages();
      // Files whose keys do not overlap are never merged.
      for (int i = 0; i < FILES; i++) {
        pages.write(List.of(new PageChange.Put(key(i), key(i))));
        pages.flush();
      }
      assertThat(disk.list("pages")).hasSizeGreaterThan(2 * SHARE);

      for (int i = 0; i < FILES; i++) assertThat(pages.get(key(i))).isEqualTo(key(i));

      assertThat(openFilesIn(directory.resolve("pages").toRealPath())).isBetween(1, SHARE + 16);
    }
  }

  private static Bytes key(int number) {
    return Bytes.utf8("page %04d".formatted(number));
  }

  private static int openFilesIn(Path directory) throws IOException {
    int count = 0;
    for (var descriptor : new File("/proc/self/fd").listFiles()) {
      if (descriptor.getCanonicalFile().toPath().startsWith(directory)) count++;
    }
    return count;
  }
}
