package com.tidewell.tideq.storage.local;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.disk.PageChange;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.rocksdb.Env;
import org.rocksdb.Priority;

/** It takes away threads that all databases of the process share. */
@Isolated
class SlowCompactionTest {
  private static final Bytes KEY = Bytes.utf8("key");

  @Test
  void checkpointsGoOnWhileCompactionGetsNoTime(@TempDir Path directory) {
    try (var pages = RocksPages.open(directory, RocksPages.Mode.CREATE, 16 << 20, 256)) {
      int threads = Env.getDefault().getBackgroundThreads(Priority.LOW);
      Env.getDefault().setBackgroundThreads(0, Priority.LOW);
      try {
        assertThat(CompletableFuture.runAsync(() -> takeCheckpoints(pages, 60)))
            .succeedsWithin(Duration.ofSeconds(20));
      } finally {
        Env.getDefault().setBackgroundThreads(threads, Priority.LOW);
      }
      assertThat(pages.get(KEY)).isEqualTo(Bytes.utf8("60"));
    }
  }

  private static void takeCheckpoints(RocksPages pages, int count) {
    for (int i = 1; i <= count; i++) {
      pages.write(List.of(new PageChange.Put(KEY, Bytes.utf8(Integer.toString(i)))));
      pages.flush();
    }
  }
}
