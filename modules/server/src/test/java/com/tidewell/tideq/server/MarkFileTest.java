package com.tidewell.tideq.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.base.disk.Mark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class MarkFileTest {
  private Path folder;
  private Path file;
  private int user;

  @BeforeEach
  void makeFolder() throws IOException {
    folder = Files.createTempDirectory(Path.of("/dev/shm"), "tideq-test");
    file = folder.resolve("mark");
    user = (Integer) Files.getAttribute(folder, "unix:uid");
  }

  @AfterEach
  void deleteFolder() throws IOException {
    Files.deleteIfExists(file);
    Files.delete(folder);
  }

  @Test
  void markLastsAsLongAsItsFileWhichOnlyItsOwnerMayTouch() throws IOException {
    MarkFile.map(file, user).promise(7, 4096);

    assertThat(MarkFile.map(file, user).address()).isEqualTo(4096);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    Files.delete(file);
    assertThat(MarkFile.map(file, user).run()).isEqualTo(Mark.NONE);
  }

  @Test
  void theLastReleasesShorterMarkIsKept() throws IOException {
    MarkFile.map(file, user).promise(7, 4096);
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 6 * Long.BYTES));

    assertThat(MarkFile.map(file, user).address()).isEqualTo(4096);
    assertThat(file).hasSize(Mark.BYTES);
  }

  @Test
  void anotherUsersFileIsNoEvidence() {
    assertThatThrownBy(() -> MarkFile.map(file, user + 1)).hasMessageContaining("another user");
  }

  @Test
  void linkIsNotFollowed() throws IOException {
    Files.createSymbolicLink(file, folder.resolve("other"));

    assertThatThrownBy(() -> MarkFile.map(file, user)).isInstanceOf(IOException.class);
    assertThat(folder.resolve("other")).doesNotExist();
  }
}
