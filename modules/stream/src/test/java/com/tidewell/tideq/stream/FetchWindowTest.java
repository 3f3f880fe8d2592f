package com.tidewell.tideq.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.stream.retry.DedupBudget;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FetchWindowTest {
  private static final int REQUESTS = 500;

  private record Request(long sentMillis, long answeredMillis) {}

  private record Usage(double busyShare, long longestWaitMillis) {}

  private final FetchWindow window =
      new FetchWindow(StreamSettings.of(16 << 20, new DedupBudget(1 << 20)));
  private final ArrayDeque<Request> underWay = new ArrayDeque<>();
  private long nowMillis;
  private long linkFreeMillis;

  /** Fetches over a link that carries one answer at a time. */
  private Usage fetch(int distanceMillis, int millisEach) {
    long startMillis = nowMillis;
    long longestWaitMillis = 0;
    for (int i = 0; i < REQUESTS; i++) {
      while (window.hasRoom()) {
        window.begin(List.of());
        longestWaitMillis = Math.max(longestWaitMillis, linkFreeMillis - nowMillis);
        linkFreeMillis = Math.max(linkFreeMillis, nowMillis) + millisEach;
        underWay.add(new Request(nowMillis, linkFreeMillis + distanceMillis));
      }
      var answered = underWay.remove();
      nowMillis = answered.answeredMillis;
      window.end(List.of(), nowMillis - answered.sentMillis);
    }
    return new Usage((double) REQUESTS * millisEach / (nowMillis - startMillis), longestWaitMillis);
  }

  /** Returns the share of the time in which the link was then busy. */
  private double settleOnAShortQueue(int distanceMillis, int millisEach) {
    var _ = fetch(distanceMillis, millisEach);
    var usage = fetch(distanceMillis, millisEach);

    assertThat(usage.longestWaitMillis).isLessThanOrEqualTo(2L * millisEach);
    return usage.busyShare;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 60})
  void linkIsKeptBusyWithLittleQueuedAtAnyDistance(int distanceMillis) {
    assertThat(settleOnAShortQueue(distanceMillis, 4)).isGreaterThan(0.9);
  }

  @Test
  void lastingDelayDoesNotStarveASnapshot() {
    var _ = fetch(2, 1);
    long startMillis = nowMillis;

    var _ = fetch(300, 1);

    assertThat(nowMillis - startMillis).isLessThan(REQUESTS * 30L);
  }

  @Test
  void windowFollowsWhatLiveTrafficLeaves() {
    assertThat(settleOnAShortQueue(10, 1)).isGreaterThan(0.9);
    assertThat(settleOnAShortQueue(10, 20)).isGreaterThan(0.7);
    assertThat(settleOnAShortQueue(10, 1)).isGreaterThan(0.9);
  }
}
