package com.tidewell.tideq.storage.local;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.disk.PageChange;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeletedRowsTest {
  private static final int ROWS = 40_000;

  private final Random random = new Random(1);

  @Test
  void longRunOfThemGivesItsRoomBackThoughNothingMoreIsWritten(@TempDir Path directory)
      throws InterruptedException {
    try (var pages = RocksPages.open(directory, RocksPages.Mode.CREATE, 64 << 20, 256)) {
      pages.write(IntStream.rangeClosed(0, ROWS).mapToObj(this::put).toList());
      pages.flush();
      long fullBytes = pages.sizeBytes();

      pages.write(IntStream.range(0, ROWS).mapToObj(DeletedRowsTest::delete).toList());
      pages.flush();
      for (int wait = 0; wait < 600 && pages.sizeBytes() >= fullBytes / 10; wait++)
        Thread.sleep(50);

      assertThat(pages.sizeBytes()).isLessThan(fullBytes / 10);
      assertThat(pages.get(key(ROWS))).isNotNull();
    }
  }

  private PageChange put(int row) {
    var value = new byte[200];
    random.nextBytes(value);
    return new PageChange.Put(key(row), Bytes.wrap(value));
  }

  private static PageChange delete(int row) {
    return new PageChange.Delete(key(row));
  }

  private static Bytes key(int row) {
    return new Encoder(4).fixed32(row).toBytes();
  }
}
