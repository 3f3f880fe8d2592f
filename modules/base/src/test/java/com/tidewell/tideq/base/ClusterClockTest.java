package com.tidewell.tideq.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
  private static final long SLEEP_MILLIS = 340_000;
  private static final long SETTLING_MILLIS = 136_000;

  private final List<Machine> machines = new ArrayList<>();
  private long trueMillis = 1_800_000_000_000L;

  private final class Machine {
    long ownMillis = 77L * machines.size();
    long wallMillis;
    boolean suspended;
    final ClusterClock clock;

    Machine(long skewMillis) {
      wallMillis = trueMillis + skewMillis;
      clock = new ClusterClock(() -> ownMillis, () -> wallMillis);
      machines.add(this);
    }

    boolean doubts(long momentMillis) {
      return clock.isOlderThan(momentMillis, CallLimits.LIFE_MILLIS);
    }
  }

  private final Machine gateway = new Machine(0);
  private final Machine leader = new Machine(5);

  @Test
  void aSuspensionIsCountedFromThePeersFirstFrame() {
    talk(5_000, gateway, leader);
    long arrived = gateway.clock.nowMillis();
    long leaders = leader.clock.nowMillis();

    sleep(gateway, leader);
    assertThat(gateway.clock.nowMillis()).isEqualTo(arrived);
    gateway.clock.hear(leader.clock.reading());

    assertThat(gateway.clock.nowMillis() - arrived).isEqualTo(SLEEP_MILLIS);
    assertThat(leader.clock.nowMillis() - leaders).isEqualTo(SLEEP_MILLIS);
  }

  @Test
  void aSleepersReturnCostsTheOthersNothing() {
    var follower = new Machine(0);
    talk(5_000, gateway, leader, follower);
    sleep(gateway, leader, follower);
    long arrived = leader.clock.nowMillis();

    talk(1_000, gateway, leader, follower);

    assertThat(leader.doubts(arrived)).isFalse();
  }

  @Test
  void nodesThatRestartedMeanwhileCannotVouchForASleeper() {
    talk(5_000, gateway, leader);
    long arrived = gateway.clock.nowMillis();
    var restarted = new Machine(0);
    var restartedToo = new Machine(0);
    sleep(gateway, restarted, restartedToo);

    restarted.clock.hear(gateway.clock.reading());
    gateway.clock.hear(restarted.clock.reading());

    assertThat(gateway.doubts(arrived)).isTrue();
    talk(1_000, gateway, restarted, restartedToo);
    assertThat(gateway.doubts(gateway.clock.nowMillis())).isFalse();
  }

  @Test
  void aLeadGainedWhileThePeersSleptHidesNoSuspension() {
    var follower = new Machine(0);
    talk(5_000, gateway, leader, follower);
    leader.suspended = true;
    follower.suspended = true;
    talk(2 * SLEEP_MILLIS);
    long arrived = gateway.clock.nowMillis();
    leader.suspended = false;
    follower.suspended = false;
    sleep(gateway, leader, follower);

    leader.clock.hear(gateway.clock.reading());
    gateway.clock.hear(leader.clock.reading());

    assertThat(gateway.doubts(arrived)).isTrue();
  }

  @Test
  void aNodeThatSleptBeforeItMetAnyoneDoubtsItsPast() {
    talk(5_000, gateway, leader);
    var newcomer = new Machine(0);
    long arrived = newcomer.clock.nowMillis();
    sleep(newcomer, gateway, leader);

    newcomer.clock.hear(leader.clock.reading());

    assertThat(newcomer.doubts(arrived)).isTrue();
  }

  @Test
  void aNodeThatHasOnlyJustRestartedCannotVouchForASleeper() {
    var sleeperToo = new Machine(0);
    talk(5_000, gateway, sleeperToo, leader);
    long arrived = gateway.clock.nowMillis();
    long arrivedToo = sleeperToo.clock.nowMillis();
    sleeperToo.suspended = true;
    sleep(gateway, leader);
    var restarted = new Machine(0);

    talk(100, restarted, gateway);
    sleeperToo.clock.hear(restarted.clock.reading());

    assertThat(gateway.doubts(arrived)).isTrue();
    assertThat(sleeperToo.doubts(arrivedToo)).isTrue();
  }

  @Test
  void aPeerThatNeverTookTheSharedCountStillShowsASleep() {
    talk(5_000, gateway, leader);
    var deaf = new Machine(0);
    var sender = new ClusterClock.Sender();
    gateway.clock.hear(sender, deaf.clock.reading());
    talk(1_000);
    long arrived = gateway.clock.nowMillis();
    sleep(gateway, deaf);

    gateway.clock.hear(sender, deaf.clock.reading());

    assertThat(gateway.doubts(arrived)).isTrue();
  }

  @Test
  void aPeerThatStaysBehindIsHeardInTheEndAndOnlyWithAGap() {
    talk(5_000, gateway, leader);
    var slow = new Machine(-2_000);
    var sender = new ClusterClock.Sender();
    long arrived = gateway.clock.nowMillis();

    assertThat(gateway.clock.hear(sender, slow.clock.reading())).isFalse();
    talk(CallLimits.PROMPT_MILLIS, gateway, leader);
    assertThat(gateway.doubts(arrived)).isFalse();

    assertThat(gateway.clock.hear(sender, slow.clock.reading())).isTrue();
    assertThat(gateway.doubts(arrived)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 900, -900})
  void aRestartCostsTheOthersNothing(long skewMillis) {
    talk(5_000, gateway, leader);
    var restarted = new Machine(skewMillis);
    talk(3_000, gateway, leader);
    long arrived = gateway.clock.nowMillis();

    talk(1_000, restarted, gateway, leader);

    assertThat(gateway.clock.nowMillis() - arrived).isEqualTo(1_000);
    assertThat(gateway.doubts(arrived)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {2_000, -2_000, -600_000})
  void restartsAfterAStepOfAllClocksCostTheOthersNothing(long stepMillis) {
    stepAllClocks(stepMillis);
    talk(SETTLING_MILLIS, gateway, leader);

    for (int restarts = 0; restarts < 3; restarts++) assertThat(restartFailsCalls()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"340000, 136000", "2000, 20000", "-2000, 20000"})
  void aLongOrRecentStepCostsOnlyTheFirstRestartAfterIt(long stepMillis, long agoMillis) {
    stepAllClocks(stepMillis);
    talk(agoMillis, gateway, leader);

    assertThat(restartFailsCalls()).isTrue();
    assertThat(restartFailsCalls()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, SLEEP_MILLIS - 2_000, SLEEP_MILLIS + 2_000})
  void aWallClockThatIsSetRightOnWakingHidesNoSuspension(long wasFastMillis) {
    var sleeper = new Machine(wasFastMillis);
    talk(5_000, sleeper, gateway, leader);
    gateway.suspended = true;
    sleep(sleeper, leader);
    gateway.suspended = false;
    sleeper.wallMillis = trueMillis;
    talk(120_000, sleeper, gateway);
    long repeated = sleeper.clock.nowMillis();

    talk(100, new Machine(0), sleeper);

    assertThat(sleeper.doubts(repeated)).as("a request that a kernel has repeated").isTrue();
    assertThat(sleeper.clock.disagreementMillis()).isGreaterThan(repeated);
  }

  /** To the two sleepers this is a step of all clocks by 2 s, and then a restart. */
  @Test
  void aPeerThatSawTheSameStepHidesNoSuspension() {
    var sleeper = new Machine(SLEEP_MILLIS - 2_000);
    var sleeperToo = new Machine(SLEEP_MILLIS - 2_000);
    talk(5_000, sleeper, sleeperToo, leader);
    sleeperToo.suspended = true;
    sleep(sleeper, leader);
    sleeperToo.suspended = false;
    sleeper.wallMillis = trueMillis;
    sleeperToo.wallMillis = trueMillis;
    talk(20_000, sleeper, sleeperToo);
    long repeated = sleeper.clock.nowMillis();

    talk(100, new Machine(0), sleeper);

    assertThat(sleeper.doubts(repeated)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "0, 134000, true",
    "-600000, 134000, true",
    "0, 136000, false",
    "-600000, 136000, false"
  })
  void aShortSleepThatOnlyAWallClockShowedCountsForAllSleepersWhileItsCallsCanRun(
      long earlierStepMillis, long agoMillis, boolean counts) {
    stepAllClocks(earlierStepMillis);
    long before = leader.clock.nowMillis();
    leader.suspended = true;
    gateway.suspended = true;
    talk(5_000);
    leader.suspended = false;
    gateway.suspended = false;
    gateway.wallMillis = trueMillis;
    talk(agoMillis, gateway, leader);
    long latest = leader.clock.nowMillis();
    var restarted = new Machine(0);

    restarted.clock.hear(gateway.clock.reading());
    leader.clock.hear(restarted.clock.reading());

    assertThat(leader.clock.isBeforeGap(latest)).isEqualTo(counts);
    assertThat(leader.clock.disagreementMillis() >= latest).isEqualTo(counts);
    assertThat(leader.clock.nowMillis() - before).isEqualTo(agoMillis);
  }

  @Test
  void onlyThoseThatMayHaveSleptCountABreak() {
    talk(5_000, gateway, leader);
    sleep(gateway, leader);
    talk(1_000, gateway, leader);
    assertThat(gateway.clock.breaks()).isPositive();
    talk(1_000, new Machine(600_000), gateway, leader);
    int breaks = leader.clock.breaks();
    var restarted = new Machine(0);

    talk(5_000, restarted, leader);

    assertThat(restarted.clock.breaks()).isZero();
    assertThat(leader.clock.breaks()).isEqualTo(breaks);
  }

  private void stepAllClocks(long stepMillis) {
    talk(700_000, gateway, leader);
    trueMillis += stepMillis;
    for (var machine : machines) machine.wallMillis += stepMillis;
    talk(100, gateway, leader);
  }

  private boolean restartFailsCalls() {
    long arrived = gateway.clock.nowMillis();
    long disagreement = gateway.clock.disagreementMillis();
    talk(1_000, new Machine(0), gateway, leader);
    talk(3_000, gateway, leader);
    return gateway.doubts(arrived) || gateway.clock.disagreementMillis() != disagreement;
  }

  /** The others talk among themselves meanwhile. */
  private void sleep(Machine sleeper, Machine... others) {
    sleeper.suspended = true;
    talk(SLEEP_MILLIS, others);
    sleeper.suspended = false;
  }

  private void talk(long millis, Machine... inTouch) {
    for (long left = millis; left > 0; left -= 100) {
      trueMillis += 100;
      for (var machine : machines) {
        if (machine.suspended) continue;
        machine.ownMillis += 100;
        machine.wallMillis += 100;
      }
      for (var from : inTouch) {
        for (var to : inTouch) {
          if (!from.equals(to)) to.clock.hear(from.clock.reading());
        }
      }
    }
  }
}
