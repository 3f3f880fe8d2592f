package com.tidewell.tideq.storage.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.storage.NodeStorage;
import com.tidewell.tideq.storage.Storage.Condition;
import com.tidewell.tideq.storage.StorageSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A link to itself stands in for a directory whose inode cannot be read: every look at it fails.
 */
class UnreadableDirectoryTest {
  private static final StorageSettings SETTINGS = StorageSettings.of(0);

  @TempDir private Path temp;

  @ParameterizedTest
  @ValueSource(strings = {"pages", "log"})
  void errorThatPassesStopsOneStartAndCostsNothing(String name) throws IOException {
    try (var disk = openDisk()) {
      NodeStorage.format(disk);
    }
    assertThat(start()).isEqualTo(Condition.SOUND);
    var directory = Files.createDirectories(temp.resolve("data").resolve(name));
    var aside = Files.move(directory, temp.resolve("aside"));
    Files.createSymbolicLink(directory, directory);

    assertThatThrownBy(this::start).isInstanceOf(UncheckedIOException.class);

    Files.delete(directory);
    Files.move(aside, directory);
    assertThat(start()).isEqualTo(Condition.SOUND);
    assertThat(temp.resolve("data/damaged")).doesNotExist();
  }

  private Condition start() {
    try (var disk = openDisk()) {
      var storage = NodeStorage.open(disk, SETTINGS);
      var condition = storage.condition();
      storage.close();
      return condition;
    }
  }

  private LocalDisk openDisk() {
    return LocalDisk.open(temp.resolve("data"), SETTINGS, _ -> {});
  }
}
