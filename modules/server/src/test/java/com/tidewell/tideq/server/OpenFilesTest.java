package com.tidewell.tideq.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OpenFilesTest {
  private static final int JVM_FILES = 100;

  @ParameterizedTest
  @CsvSource({"1024,2,8", "1024,26,8", "4096,26,16", "4096,99,8", "65536,999,8"})
  void clientsLeaveStorageItsFilesWithEveryLinkOpen(int limit, int peers, int loops) {
    var files = new OpenFiles(limit, 0).withPeers(peers, loops);

    int others = JVM_FILES + files.forPages() + files.forStrangers() + 2 * peers * loops;

    assertThat(files.forClientPort()).isPositive().isLessThan(limit - others);
  }
}
