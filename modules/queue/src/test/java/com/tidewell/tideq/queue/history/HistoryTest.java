package com.tidewell.tideq.queue.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.metrics.Period;
import com.tidewell.tideq.api.metrics.Sample;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class HistoryTest {
  private static final long MINUTE = 60_000;
  private static final long AMPLE_BYTES = 1 << 30;

  private final History history = new History();

  @Test
  void aFrameThatHasCrossedALinkGivesEachQueueItsOwnValuesAndOthersZeros() {
    var random = new Random(1);
    var period = minute(0);
    var expected = new TreeMap<Long, Sample>();
    var builder = new Frame.Builder();
    for (long subject = 1; subject < 1_000; subject++) {
      long[] v =
          random.longs(7).map(any -> any % 2 == 0 ? 0 : any >>> random.nextInt(1, 64)).toArray();
      if (subject % 3 == 0) v = new long[7];
      expected.put(subject, new Sample(period, v[0], v[1], v[2], v[3], v[4], v[5], v[6]));
    }
    expected.forEach(builder::add);

    var frame = Frame.decode(new Decoder(builder.build(period).toBytes()));

    expected.forEach((subject, sample) -> assertThat(frame.of(subject)).isEqualTo(sample));
  }

  @Test
  void littleMemoryMakesOldPeriodsLongerButKeepsTheirTotalsAndPeaks() {
    long limitBytes = 40 * frame(0).heapBytes();
    for (int minute = 0; minute < 600; minute++) record(history, minute, limitBytes);

    var samples = history.of(7);
    assertThat(history.heapBytes()).isLessThanOrEqualTo(limitBytes);
    assertThat(samples.stream().mapToLong(Sample::sent).sum()).isEqualTo(600 * 7);
    assertThat(samples.stream().mapToLong(Sample::visible).max()).hasValue(99);
    assertThat(samples.getFirst().period().observedMillis())
        .isGreaterThan(4 * samples.getLast().period().observedMillis());
  }

  @Test
  void aDayIsKeptAndAnOutageInItStaysAGap() {
    var outage = minute(2_000).through(minute(2_059));
    for (int minute = 0; minute < 3_000; minute++) {
      if (!outage.contains(minute(minute))) record(history, minute, AMPLE_BYTES);
    }

    assertThat(history.of(7))
        .hasSizeBetween(230, 240)
        .noneMatch(sample -> sample.period().overlapMillis(outage) > 0);
    assertThat(history.of(7).getFirst().period().startMillis() / MINUTE).isBetween(1_560L, 1_620L);
  }

  @Test
  void copiesFromAReplicaThatHasMergedOtherwiseCountNothingTwice() {
    var donor = new History();
    for (int minute = 0; minute < 100; minute++) {
      record(donor, minute, 20 * frame(0).heapBytes());
      if (minute % 30 == 5) record(history, minute, AMPLE_BYTES);
    }

    donor.within(new History().gaps(100 * MINUTE), AMPLE_BYTES).forEach(history::adopt);

    var periods = history.of(7).stream().map(Sample::period).toList();
    assertThat(periods).hasSizeGreaterThan(10);
    for (int i = 1; i < periods.size(); i++)
      assertThat(periods.get(i).overlapMillis(periods.get(i - 1))).isNotPositive();
    assertThat(donor.within(history.gaps(100 * MINUTE), AMPLE_BYTES)).isEmpty();
  }

  @Test
  void aReplicaWithNoRoomDoesNotAskAgainForWhatItDropped() {
    var donor = new History();
    record(donor, 0, AMPLE_BYTES);
    record(history, 0, 0);

    assertThat(history.heapBytes()).isZero();
    assertThat(donor.within(history.gaps(MINUTE), AMPLE_BYTES)).isEmpty();
  }

  @Test
  void afterTheClockIsSetBackNewFramesReplaceThoseOfTheFuture() {
    for (int minute : List.of(0, 1, 2, 50, 51, 2)) record(history, minute, AMPLE_BYTES);

    assertThat(history.of(7)).map(Sample::period).containsExactly(minute(0), minute(1), minute(2));
  }

  @Test
  @KnownBug("CloudWatch's `Minimum` and `Average` of old minutes are their `Maximum`")
  void mergedMinutesRememberTheirLowestLevel() {
    var full = frameOf(1, 10);

    assertThat(frameOf(0, 0).through(full).toBytes())
        .isNotEqualTo(frameOf(0, 10).through(full).toBytes());
  }

  private static Frame frameOf(int minute, long visible) {
    var period = new Period(60_000L * minute, 60_000L * (minute + 1), 60_000);
    var frame = new Frame.Builder();
    frame.add(1, new Sample(period, 0, 0, 0, visible, 0, 0, 0));
    return frame.build(period);
  }

  private static void record(History into, int minute, long limitBytes) {
    into.record(frame(minute));
    while (into.shrink(limitBytes, minute(minute).endMillis())) {}
  }

  /** Each of 100 queues is sent as many messages as its subject says. Their depth peaks once. */
  private static Frame frame(int minute) {
    var builder = new Frame.Builder();
    for (long subject = 1; subject <= 100; subject++)
      builder.add(
          subject, new Sample(minute(minute), subject, 0, 0, minute == 17 ? 99 : 1, 0, 0, 0));
    return builder.build(minute(minute));
  }

  private static Period minute(int number) {
    return new Period(number * MINUTE, (number + 1) * MINUTE, MINUTE);
  }
}
