package com.tidewell.tideq.gateway.tenancy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.tidewell.tideq.api.rate.Rates;
import com.tidewell.tideq.base.Loop;
import java.util.List;
import org.junit.jupiter.api.Test;

class TenantUsageTest {
  private static final int QUOTA = 100_000;

  private long nowMillis = 1_000;
  private final Loop clock = Reflection.newProxy(Loop.class, (_, _, _) -> nowMillis);
  private final Usage usage = new Usage();
  private final Rates rates = new Rates(() -> {});
  private final List<TenantUsage> loops =
      List.of(usage.newTenantUsage(7, rates), usage.newTenantUsage(7, rates));

  @Test
  void loopsThatPayAheadKeepToTheNodesRateWithinAThousandthEach() {
    assertThat(admittedOf(3 * QUOTA, QUOTA)).isBetween(QUOTA, QUOTA + QUOTA / 500);

    nowMillis += 500;

    assertThat(admittedOf(3 * QUOTA, QUOTA)).isBetween(QUOTA * 498 / 1000, QUOTA * 502 / 1000);
  }

  @Test
  void whatWasPaidAheadDoesNotOutlastALoweredQuota() {
    assertThat(admittedOf(2, 1_000_000)).isEqualTo(2);
    nowMillis += 1_000;

    assertThat(admittedOf(100, 5)).isEqualTo(5);
  }

  private int admittedOf(int requests, int quota) {
    int admitted = 0;
    for (int i = 0; i < requests; i++) {
      if (!loops.get(i % 2).admits(quota, clock)) continue;
      loops.get(i % 2).spend(1, quota, clock);
      admitted++;
    }
    return admitted;
  }
}
