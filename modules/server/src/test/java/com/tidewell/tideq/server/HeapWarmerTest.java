package com.tidewell.tideq.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class HeapWarmerTest {
  @Test
  void theKernelTakesTheHeapsAddressAndItsObjectsStayAsTheyWere() {
    var warmer = HeapWarmer.ofThisProcess();
    assumeThat(warmer).isPresent();
    var old = new byte[32 << 20];
    Arrays.fill(old, (byte) 7);
    System.gc();

    warmer.orElseThrow().advance();

    assertThat(warmer.orElseThrow().warmBytes())
        .isGreaterThanOrEqualTo(old.length + HeapWarmer.AHEAD_BYTES);
    assertThat(Arrays.mismatch(old, 0, old.length - 1, old, 1, old.length)).isEqualTo(-1);
    assertThat(old[0]).isEqualTo((byte) 7);
  }
}
