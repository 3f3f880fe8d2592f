package com.tidewell.tideq.storage.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.base.disk.UnreadableException;
import com.tidewell.tideq.storage.FailedReads;
import com.tidewell.tideq.storage.NodeStorage;
import com.tidewell.tideq.storage.Storage.Condition;
import com.tidewell.tideq.storage.StorageSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A directory stands in for a file with a bad sector: it opens, and then its reads fail. */
@EnabledOnOs(OS.LINUX)
class UnreadablePagesTest {
  private static final StorageSettings SETTINGS = StorageSettings.of(0);

  @TempDir Path directory;

  @BeforeEach
  void createPages() {
    RealNode.format(directory);
  }

  @ParameterizedTest
  @ValueSource(strings = {"MANIFEST-", "CURRENT"})
  void fileThatStaysUnreadableIsDamageOnlyWithThePeersLeave(String prefix) throws IOException {
    Files.createDirectory(remove(prefix));

    assertThatThrownBy(() -> start(FailedReads.STOP_THE_START))
        .isInstanceOf(UnreadableException.class);
    assertThat(directory.resolve("damaged")).doesNotExist();

    assertThat(start(FailedReads.ARE_DAMAGE)).isEqualTo(Condition.DAMAGED);
    assertThat(directory.resolve("damaged/pages-1")).isNotEmptyDirectory();
  }

  @Test
  void thatLeaveCostsNothingIfTheErrorHasPassed() {
    assertThat(start(FailedReads.ARE_DAMAGE)).isEqualTo(Condition.SOUND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"MANIFEST-", "CURRENT"})
  void readErrorThatPassesIsNoDamage(String prefix) throws IOException {
    var file = find(prefix);
    var aside = Files.move(file, directory.resolve("aside"));
    Files.createDirectory(file);
    assertThatThrownBy(this::open).isExactlyInstanceOf(UnreadableException.class);

    Files.delete(file);
    Files.move(aside, file);

    open();
  }

  @Test
  void fileThatCannotBeOpenedIsNoReasonToRebuild() throws IOException {
    var lock = remove("LOCK");
    Files.createSymbolicLink(lock, lock);

    assertThatThrownBy(this::open).isExactlyInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(() -> start(FailedReads.ARE_DAMAGE))
        .isExactlyInstanceOf(UncheckedIOException.class);
    assertThat(directory.resolve("pages/CORRUPT")).doesNotExist();
  }

  private Path remove(String prefix) throws IOException {
    var file = find(prefix);
    Files.delete(file);
    return file;
  }

  private Path find(String prefix) throws IOException {
    try (var files = Files.list(directory.resolve("pages"))) {
      return files
          .filter(each -> each.getFileName().toString().startsWith(prefix))
          .findAny()
          .orElseThrow();
    }
  }

  private Condition start(FailedReads failedReads) {
    try (var disk = LocalDisk.open(directory, SETTINGS, _ -> {});
        var storage = NodeStorage.open(disk, SETTINGS, failedReads)) {
      return storage.condition();
    }
  }

  private void open() {
    try (var disk = LocalDisk.open(directory, SETTINGS, _ -> {})) {
      disk.openPages().close();
    }
  }
}
