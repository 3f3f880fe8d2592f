package com.tidewell.tideq.storage;

import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.disk.CorruptPagesException;
import com.tidewell.tideq.base.disk.PageChange;
import com.tidewell.tideq.storage.Storage.Condition;
import com.tidewell.tideq.storage.local.LocalDisk;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageScrubberTest {
  private static final int TICKS_PER_DAY = 86_400;

  @Test
  void aNodeThatDoesNothingFindsDamageWithinADay() {
    var node = TestNode.started(1);
    var key = Bytes.utf8("key");
    node.group(1).pages(16).put(key, key);
    node.checkpoint(1);
    node.disk.corruptPage(Keys.page(1, 16, key));

    long dayMillis = TICKS_PER_DAY * StorageSettings.tiny().tickMillis();
    assertThatThrownBy(() -> node.simulation.runFor(dayMillis))
        .hasCauseInstanceOf(CorruptPagesException.class);

    node.start();
    assertThat(node.storage.condition()).isEqualTo(Condition.DAMAGED);
  }

  /** The pages are several times what the cache holds. */
  @Test
  void aLaterPassMeetsDamageInTheMiddleOfARealFile(@TempDir Path directory) throws IOException {
    try (var disk = LocalDisk.open(directory, StorageSettings.of(0), _ -> {})) {
      var pages = disk.openPages();
      // As one batch they make one file, which no compaction replaces.
      var batch = new ArrayList<PageChange>();
      for (int i = 0; i < 2_000; i++) {
        var key = Keys.page(1, 16, Bytes.utf8("page " + i));
        batch.add(new PageChange.Put(key, TestNode.body("page " + i, 10_000)));
      }
      pages.write(batch);
      pages.flush();
      var scrubber = new PageScrubber(pages);
      runForADay(scrubber);

      damageLargestTable(directory);

      assertThatThrownBy(() -> runForADay(scrubber)).isInstanceOf(CorruptPagesException.class);
    }
  }

  private static void runForADay(PageScrubber scrubber) {
    for (int i = 0; i < TICKS_PER_DAY; i++) scrubber.tick();
  }

  private static void damageLargestTable(Path directory) throws IOException {
    try (var files = Files.list(directory.resolve("pages"))) {
      var table = files.map(Path::toFile).max(comparingLong(File::length)).orElseThrow();
      try (var file = new RandomAccessFile(table, "rw")) {
        file.seek(file.length() / 2);
        file.write(new byte[64]);
      }
    }
  }
}
