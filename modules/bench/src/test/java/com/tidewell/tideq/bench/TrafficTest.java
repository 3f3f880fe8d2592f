package com.tidewell.tideq.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TrafficTest {
  @Test
  void sendsFollowZipf() {
    long[] sends = new Traffic(1, 60_000, 3000, 1, Part.WHOLE).sendsPerQueue(1_000_000);

    // The 60,000th harmonic number is 11.58.
    assertThat(sends[0]).isBetween(85_000L, 88_000L);
    assertThat(sends[9]).isBetween(8_200L, 9_100L);
  }

  @Test
  void partsCoverEveryQueueOnceAndShareTheLoadEvenly() {
    var parts =
        IntStream.rangeClosed(1, 9)
            .mapToObj(number -> new Traffic(1, 60_000, 3000, 1, new Part(number, 9)))
            .toList();

    int[] ranks =
        parts.stream()
            .flatMapToInt(part -> IntStream.range(0, part.queues()).map(part::rankOf))
            .sorted()
            .toArray();

    assertThat(ranks).isEqualTo(IntStream.range(0, 60_000).toArray());
    assertThat(parts).allSatisfy(part -> assertThat(part.share()).isBetween(0.11, 0.112));
  }
}
