package com.tidewell.tideq.server.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AppendedFileTest {
  @Test
  void aLaterWriteDoesNotHideThatTheFileWasEmptied(@TempDir Path dir) throws IOException {
    var path = Files.writeString(dir.resolve("backlog"), "a\n");
    try (var file = new AppendedFile(FileChannel.open(path, StandardOpenOption.APPEND))) {
      file.append("b\n".getBytes(UTF_8));
      assertThat(file.isAsWritten()).isTrue();

      Files.writeString(path, "");
      file.append("c\n".getBytes(UTF_8));

      assertThat(file.isAsWritten()).isFalse();
    }
  }
}
