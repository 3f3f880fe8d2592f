package com.tidewell.tideq.client;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The opening is faked, since no permission binds a test that runs as root. */
class FoldersTest {
  @Test
  void folderThatMayNotBeListedIsLeftUnsynced() {
    assertThatCode(() -> syncFailingWith(new AccessDeniedException("drop")))
        .doesNotThrowAnyException();
  }

  @Test
  void anyOtherFailureIsReported() {
    var failure = new IOException("Input/output error");

    assertThatThrownBy(() -> syncFailingWith(failure)).isSameAs(failure);
  }

  private static void syncFailingWith(IOException failure) throws IOException {
    Folders.syncNameOf(
        Path.of("drop/backup.json"),
        _ -> {
          throw failure;
        });
  }
}
