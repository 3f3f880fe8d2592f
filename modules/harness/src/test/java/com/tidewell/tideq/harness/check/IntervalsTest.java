package com.tidewell.tideq.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class IntervalsTest {
  /** Each number's two digits are an interval's start and end, so that ties are common. */
  @Property
  void agreesWithCountingOneByOne(
      @ForAll List<@IntRange(max = 99) Integer> intervals,
      @ForAll List<@IntRange(max = 99) Integer> spans) {
    int[] expected =
        spans.stream()
            .mapToInt(s ->
                (int) intervals.stream().filter(i -> i / 10 < s / 10 && i % 10 > s % 10).count())
            .toArray();

    assertThat(of(intervals).enclosing(of(spans))).isEqualTo(expected);
  }

  private static Intervals of(List<Integer> numbers) {
    var intervals = new Intervals();
    numbers.forEach(number -> intervals.add(number / 10, number % 10));
    return intervals;
  }
}
