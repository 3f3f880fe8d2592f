package com.tidewell.tideq.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.server.warmup.SendRate.Reading;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendRateTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a busy cluster in its last seconds, 100, 1000, 5000, true",
    "a quiet cluster in its last hour, 100, 100000, 3600000, false",
    "a burst, 100, 100, 1, false",
    "nothing new, 100, 0, 0, false",
    "the snapshots of an empty node, 0, 1000000, 60000, false"
  })
  void tenShardsApply(String what, long firstIndex, long entries, long millis, boolean high) {
    var rate = new SendRate();

    for (int shard = 0; shard < 10; shard++) {
      rate.add(new Reading(shard, firstIndex, 7_000, false));
      rate.add(new Reading(shard, firstIndex + entries, 7_000 + millis, false));
    }

    assertThat(rate.isHigh()).as(what).isEqualTo(high);
  }
}
