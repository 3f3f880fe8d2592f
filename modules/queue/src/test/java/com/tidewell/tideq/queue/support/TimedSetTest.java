package com.tidewell.tideq.queue.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimedSetTest {
  private final TreeMap<Long, Long> model = new TreeMap<>();
  private final TimedSet set =
      new TimedSet(ViewCaps.DEFAULT.blockBits()) {
        @Override
        public long deadlineMillis(long sequence) {
          return model.get(sequence);
        }
      };

  @ParameterizedTest
  @ValueSource(ints = {2, 40, 5_000})
  void reportsExactlyTheMembersThatAreDue(int sequences) {
    var random = new SplittableRandom(sequences);
    for (long nowMillis = 0; nowMillis < 30_000; nowMillis++) {
      long sequence = 1L + random.nextInt(sequences);
      int choice = random.nextInt(1_000);
      if (choice == 0) {
        set.removeThrough(sequence);
        model.headMap(sequence, true).clear();
      } else if (choice < 400) {
        set.remove(sequence);
        model.remove(sequence);
      } else {
        add(sequence, choice < 450 ? TimedSet.NEVER : nowMillis + random.nextInt(2 * sequences));
      }
      if (random.nextInt(4) > 0) continue;

      var due = new ArrayList<Long>();
      assertThat(set.removeDue(nowMillis, () -> true, due::add)).isTrue();
      for (long each : due) assertThat(model.remove(each)).isLessThanOrEqualTo(nowMillis);
      long earliestMillis = model.values().stream().min(Long::compare).orElse(TimedSet.NEVER);
      assertThat(set.nextDueMillis()).isGreaterThan(nowMillis).isLessThanOrEqualTo(earliestMillis);
      assertThat(set.count()).isEqualTo(model.size());
    }
  }

  @Test
  void neighboursWithAnyDeadlinesTakeAFewBytesEach() {
    var random = new SplittableRandom(1);

    for (long sequence = 1; sequence <= 100_000; sequence++) add(sequence, random.nextInt(900_000));

    assertThat(set.heapBytes()).isLessThan(2 * 100_000);
  }

  private void add(long sequence, long deadlineMillis) {
    model.put(sequence, deadlineMillis);
    set.add(sequence, deadlineMillis);
  }
}
