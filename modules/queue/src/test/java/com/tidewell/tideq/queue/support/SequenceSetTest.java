package com.tidewell.tideq.queue.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequenceSetTest {
  @Test
  void aRunThatLosesEveryOtherMemberTakesAboutOneBitForEachOfItsNumbers() {
    var set = new SequenceSet();
    set.addRange(1, 1_000_000);
    assertThat(set.heapBytes()).isZero();

    for (long sequence = 2; sequence <= 1_000_000; sequence += 2) set.remove(sequence);

    assertThat(set.heapBytes()).isBetween(1_000_000L / 8, 1_000_000L / 6);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 65_500, (1L << 30) - 40, (7L << 32) - 40})
  void agreesWithATreeSetAround(long base) {
    var random = new SplittableRandom(base);
    var set = new SequenceSet();
    var model = new TreeSet<Long>();
    for (int step = 0; step < 20_000; step++) {
      if (step % 30 == 0) {
        // Starts over as one run, which is held in another way.
        set.removeThrough(base + 1000);
        model.clear();
      }
      long sequence =
          model.isEmpty() || random.nextBoolean()
              ? base + random.nextInt(100)
              : random.nextBoolean() ? model.first() : model.last() + random.nextInt(2);
      switch (random.nextInt(20)) {
        case 0 -> {
          set.removeThrough(sequence);
          model.headSet(sequence, true).clear();
        }
        case 1, 2 -> {
          long last = sequence + random.nextInt(-1, 30);
          set.addRange(sequence, last);
          LongStream.rangeClosed(sequence, last).forEach(model::add);
        }
        case 3, 4, 5, 6, 7, 8 -> {
          set.add(sequence);
          model.add(sequence);
        }
        default -> {
          set.remove(sequence);
          model.remove(sequence);
        }
      }
      long probe = base + random.nextInt(140);
      assertThat(set.size()).isEqualTo(model.size());
      assertThat(set.countThrough(probe)).isEqualTo(model.headSet(probe, true).size());
      assertThat(set.contains(probe)).isEqualTo(model.contains(probe));
      assertThat(set.next(probe))
          .isEqualTo(Objects.requireNonNullElse(model.ceiling(probe), SequenceSet.NONE));
    }
  }
}
