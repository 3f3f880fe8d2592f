package com.tidewell.tideq.base;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.NodeMemory.Share;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeMemoryTest {
  private static final long MB = 1 << 20;

  @Test
  void sharesLeaveATenthOfTheHeapAndTwelveMegabytesAtEverySize() {
    for (long mb = 128; mb <= 1 << 18; mb += 1 + mb / 8192) {
      var memory = new NodeMemory(mb * MB);
      long slack = memory.heapBytes() - Stream.of(Share.values()).mapToLong(memory::bytes).sum();
      assertThat(slack).as("%d MB", mb).isGreaterThan(Math.max(memory.heapBytes() / 10, 12 * MB));
    }
  }

  @Test
  void allThatLiesOffTheHeapFitsBesideItAndTheJvmAtEverySize() {
    for (long mb = 256; mb <= 1 << 18; mb += 1 + mb / 8192) {
      var memory = NodeMemory.ofProcess(mb * MB);
      var parts = memory.offHeap();
      long caches = parts.logCacheBytes() + parts.pageBytes();
      long sum = parts.answerBytes() + parts.linkBytes() + parts.dedupBytes() * 17 / 16 + caches;
      long jvm = (mb <= 768 ? 80 : 176) * MB;
      assertThat(memory.heapBytes() + jvm + sum).as("%d MB", mb).isLessThanOrEqualTo(mb * MB);
    }
  }

  @Test
  void oneShareTellsAnotherAtEverySize() {
    for (long mb = 64; mb <= 1 << 18; mb += 1 + mb / 512) {
      var memory = new NodeMemory(mb * MB);
      assertThat(NodeMemory.beside(Share.CATALOG, memory.bytes(Share.CATALOG), Share.REQUESTS))
          .isBetween(memory.bytes(Share.REQUESTS) - 2, memory.bytes(Share.REQUESTS));
    }
  }

  @Test
  void defaultNodeHoldsWhatTheManualPromises() {
    var memory = new NodeMemory(4096 * MB);
    long queuesAndTenants = 60_000L * (768 + 1536 + 80) + 3_000L * 3 * 1024;
    long leases = 2_000_000L * 64;
    long polls = 100_000L * 1024;
    assertThat(FairShare.admits(queuesAndTenants, queuesAndTenants, memory.bytes(Share.CATALOG)))
        .isTrue();
    assertThat(FairShare.admits(leases, leases, memory.bytes(Share.QUEUES))).isTrue();
    assertThat(FairShare.admits(polls, polls, memory.bytes(Share.QUEUES))).isTrue();
    assertThat(memory.dedupBytes()).isEqualTo(4096 * MB / 5);
    assertThat(memory.bytes(Share.CONNECTIONS)).isGreaterThan(100_000L * 2_560);
  }
}
