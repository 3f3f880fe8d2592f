package com.tidewell.tideq.storage.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksOptionsTest {
  @TempDir Path dir;

  @Test
  void aStartWhoseClockIsAheadOfTheFileSystemsRemovesOnlyLeftovers() throws IOException {
    Path own = folderOfAge(60);
    Path ofAnotherStart = folderOfAge(61);
    Path leftOver = folderOfAge(75);

    RocksOptions.removeLeftovers(own);

    assertThat(own).exists();
    assertThat(ofAnotherStart).exists();
    assertThat(leftOver).doesNotExist();
  }

  private Path folderOfAge(int minutes) throws IOException {
    var made = FileTime.from(Instant.now().minus(Duration.ofMinutes(minutes)));
    return Files.setLastModifiedTime(Files.createTempDirectory(dir, "tideq-rocksdb"), made);
  }
}
