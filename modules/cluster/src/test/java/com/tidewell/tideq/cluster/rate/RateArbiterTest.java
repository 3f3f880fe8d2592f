package com.tidewell.tideq.cluster.rate;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.simkit.KnownBug;
import java.util.Arrays;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RateArbiterTest {
  /** A tenant whose calls arrive at random. */
  private static final class Tenant {
    final RateModel model;
    final long account;
    final int quota;
    final long[] prepaid;

    Tenant(RateModel model, int nodes, long account, int quota) {
      this.model = model;
      this.account = account;
      this.quota = quota;
      prepaid = new long[nodes];
    }

    boolean call(int node) {
      if (prepaid[node] > 0) {
        prepaid[node]--;
        return true;
      }
      var bucket = model.bucket(node, account);
      if (!bucket.admits(quota, model.nowMillis)) return false;
      prepaid[node] = bucket.spend(1, quota, model.nowMillis);
      return true;
    }

    /** Gives what was let through. Both are in quotas. */
    double ask(double demand, int seconds, IntSupplier node) {
      long admitted = 0;
      double dueMillis = 0;
      for (long millis = 0; millis < 1000L * seconds; millis++) {
        while (demand > 0 && dueMillis <= millis) {
          dueMillis += model.random.nextExponential() * 1000 / demand / quota;
          if (call(node.getAsInt())) admitted++;
        }
        model.passMillisecond();
      }
      return (double) admitted / quota / seconds;
    }
  }

  @ParameterizedTest
  @CsvSource({
    "3,3,2,10",
    "3,3,20,1.5",
    "3,3,20,50",
    "3,1,20,5",
    "3,2,2000,5",
    "27,27,20,3",
    "27,27,2000,1.3",
    "27,27,2000,50",
    "27,2,2000,5",
    "1000,1000,100,3",
    "1000,1000,5000,3",
    "1000,10,5000,20"
  })
  void aTenantThatAsksTooMuchGetsItsQuotaWithinAFifth(
      int nodes, int used, int quota, double demand) {
    var model = new RateModel(nodes);
    var tenant = new Tenant(model, nodes, 1, quota);
    IntSupplier node = () -> model.random.nextInt(used);
    var _ = tenant.ask(demand, nodes > 100 ? 60 : 5, node);

    for (int i = 0; i < 4; i++) assertThat(tenant.ask(demand, 20, node)).isBetween(0.8, 1.2);
  }

  @ParameterizedTest
  @CsvSource({"3,1", "3,3", "27,1", "27,27", "1000,1", "1000,1000"})
  void aTenantUnderItsQuotaIsNeverRefusedWhereverItCalls(int nodes, int used) {
    var model = new RateModel(nodes);
    var tenant = new Tenant(model, nodes, 1, 1_000);

    for (int millis = 0; millis < 60_000; millis++) {
      int first = millis / 5_000;
      if (millis % 10 > 0)
        assertThat(tenant.call((first + model.random.nextInt(used)) % nodes)).isTrue();
      model.passMillisecond();
    }
  }

  @ParameterizedTest
  @CsvSource({"3,3,30,20000", "3,3,30,50", "3,1,30,2000", "27,27,500,20000", "27,2,500,200"})
  void threeTimesTooManyWorkersHaveTheirQuotaOfCallsUnderWayWithinAFifth(
      int nodes, int used, int quota, int callMillis) {
    var model = new RateModel(nodes);
    int[] open = new int[nodes];
    IntStream.range(0, nodes).forEach(node -> model.calls(node).follow(() -> open[node]));
    long[] dueMillis = new long[3 * quota];
    int[] served = new int[dueMillis.length];
    Arrays.fill(served, -1);
    long sum = 0;
    while (model.nowMillis < 90_000) {
      for (int worker = 0; worker < served.length; worker++) {
        if (model.nowMillis < dueMillis[worker]) continue;
        if (served[worker] >= 0) open[served[worker]]--;
        int node = model.random.nextInt(used);
        served[worker] = ++open[node] <= model.calls(node).limit(quota) ? node : -1;
        if (served[worker] < 0) open[node]--;
        dueMillis[worker] =
            model.nowMillis + (served[worker] < 0 ? 200 : callMillis) + model.random.nextInt(50);
      }
      if (model.nowMillis >= 30_000) sum += Arrays.stream(open).sum();
      model.passMillisecond();
    }

    assertThat(sum / 60_000.0 / quota).isBetween(0.8, 1.2);
  }

  @Test
  void theBusiestNodesGetWhatTheOthersLeave() {
    var model = new RateModel(27);
    var tenant = new Tenant(model, 27, 1, 2_000);
    IntSupplier node = () -> model.random.nextInt(10) > 0 ? 0 : model.random.nextInt(27);
    var _ = tenant.ask(3, 10, node);

    assertThat(tenant.ask(3, 10, node)).isBetween(0.8, 1.2);
    var _ = tenant.ask(3, 5, () -> 7);
    assertThat(tenant.ask(3, 10, () -> 7)).isBetween(0.8, 1.2);
  }

  @Test
  void burstsWithPausesGetNoMore() {
    var model = new RateModel(27);
    var tenant = new Tenant(model, 27, 1, 200);
    double sum = 0;
    for (int i = 0; i < 40; i++) {
      sum += tenant.ask(60, 1, () -> model.random.nextInt(27));
      var _ = tenant.ask(0, 9, () -> 0);
    }

    assertThat(sum / 400).isLessThan(1.2);
  }

  @Test
  void aNewArbiterGivesNoBurst() {
    var model = new RateModel(27);
    var tenant = new Tenant(model, 27, 1, 2_000);
    IntSupplier node = () -> model.random.nextInt(27);
    var _ = tenant.ask(20, 10, node);

    model.arbiter = new RateArbiter(2);

    for (int i = 0; i < 5; i++) assertThat(tenant.ask(20, 1, node)).isBetween(0.8, 1.2);
  }

  @Test
  void aThousandNodesSayNothingOfThreeThousandTenantsWithTheDefaultQuota() {
    var model = new RateModel(1_000);
    for (int millis = 0; millis < 4_000; millis++) {
      for (int i = 0; i < 150; i++) {
        var bucket = model.bucket(model.random.nextInt(1_000), model.random.nextInt(3_000));
        assertThat(bucket.admits(1_000_000, model.nowMillis)).isTrue();
        var _ = bucket.spend(1, 1_000_000, model.nowMillis);
      }
      model.passMillisecond();
    }

    assertThat(model.reports).isZero();
  }

  @Test
  void allFallsSilentOnceTheDebtIsPaid() {
    var model = new RateModel(3);
    var tenant = new Tenant(model, 3, 1, 100);
    var _ = tenant.ask(20, 10, () -> model.random.nextInt(3));
    var _ = tenant.ask(0, 20, () -> 0);
    long reports = model.reports;

    var _ = tenant.ask(0, 5, () -> 0);

    assertThat(model.reports).isEqualTo(reports);
    assertThat(model.arbiter.isIdle()).isTrue();
    assertThat(model.bucket(0, 1).share()).isEqualTo(1);
  }

  @Test
  @KnownBug("Large calls can get several times a tenant's quota of bytes")
  void callsOfTenSecondsQuotaEachGetNoMore() {
    var model = new RateModel(6);
    int quota = 100_000;
    long spent = 0;
    for (; model.nowMillis < 320_000; model.passMillisecond()) {
      var bucket = model.bucket(model.random.nextInt(6), 1);
      if (!bucket.admits(quota, model.nowMillis)) continue;
      var _ = bucket.spend(10L * quota, quota, model.nowMillis);
      if (model.nowMillis >= 20_000) spent += 10L * quota;
    }

    assertThat(spent / 300.0 / quota).isLessThan(1.2);
  }

  @Test
  @KnownBug("Every node allows a tenant one connection, whatever its quota")
  void aQuotaOfTwoCallsHoldsOnSixNodes() {
    var model = new RateModel(6);
    int[] open = new int[6];
    IntStream.range(0, 6).forEach(node -> model.calls(node).follow(() -> open[node]));
    long sum = 0;
    for (; model.nowMillis < 90_000; model.passMillisecond()) {
      int node = model.random.nextInt(6);
      open[node] = 1;
      open[node] = Math.min(1, model.calls(node).limit(2));
      if (model.nowMillis >= 30_000) sum += Arrays.stream(open).sum();
    }

    assertThat(sum / 60_000.0 / 2).isLessThan(1.2);
  }

  @Test
  @KnownBug("As a flood starts, each node lets a whole quota through")
  void theFirstBurstDoesNotGrowWithTheCluster() {
    var model = new RateModel(27);
    var tenant = new Tenant(model, 27, 1, 200);

    assertThat(tenant.ask(100, 2, () -> model.random.nextInt(27))).isLessThan(3);
  }
}
