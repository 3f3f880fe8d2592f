package com.tidewell.tideq.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.ClusterStatus.NodeStatus;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class GrowthTest {
  private final Growth growth = new Growth();
  private long diskBytes = Long.MAX_VALUE;
  private long heldBytes;
  private long nowMillis;

  /** Gives the bytes that the shard is then expected to gain. */
  private long grow(long bytesPerSecond, int seconds) {
    long outlook = 0;
    for (int second = 0; second < seconds; second++) {
      heldBytes += bytesPerSecond;
      nowMillis += 1_000;
      var disks = Map.of(1, diskBytes, 2, diskBytes, 3, diskBytes);
      outlook = growth.next(Map.of(0, heldBytes), disks, nowMillis).bytes(0);
    }
    return outlook - heldBytes;
  }

  @Test
  void aRiseCountsForMoreTheLongerItLastsAndForNothingSoonAfterItsEnd() {
    assertThat(grow(0, 100)).isZero();
    assertThat(grow(1_000, 6)).isEqualTo(60_000);
    assertThat(grow(1_000, 54)).isEqualTo(600_000);
    assertThat(grow(1_000, 600)).isEqualTo(600_000);
    assertThat(grow(0, 10)).isZero();
    assertThat(grow(-1_000, 100)).isZero();
  }

  @Test
  @KnownBug("Short backlogs can keep replicas moving between small disks")
  void aWaveOfHalfAMinuteIsNotTakenToGrowTenfold() {
    grow(0, 100);

    assertThat(grow(1_000, 30)).isLessThanOrEqualTo(heldBytes);
  }

  @Test
  void aBacklogThatANewLeaderFindsIsNoGrowth() {
    grow(1_000, 100);
    growth.forget();
    heldBytes *= 2;

    assertThat(grow(0, 1)).isZero();
  }

  @Test
  void aDiskCountsAsSmallerOnlyOnceItHasBeenSoForAMinute() {
    growth.next(Map.of(), Map.of(1, 100L), 0);

    assertThat(growth.next(Map.of(), Map.of(1, 80L), 2_000).capacityByNode()).containsValue(100L);
    assertThat(growth.next(Map.of(), Map.of(1, 80L), 62_000).capacityByNode()).containsValue(80L);
  }

  @Test
  void aNodeThatIsBeingFilledCountsTheRoomThatItKeepsForThat() {
    var vitals = new TreeMap<>(Map.of(NodeStatus.FILL_BYTES_LEFT, 70L));
    var report = new Report(1, new Moment(1, 0), 0, 30, false, 0, 0, List.of(), List.of(), vitals);

    assertThat(new Survey(List.of(report)).capacityBytes()).containsEntry(1, 100L);
  }

  @Test
  void itLooksNoFurtherThanToWhenAllDisksAreFull() {
    diskBytes = 150_000;

    assertThat(grow(1_000, 100)).isEqualTo(50_000);
    assertThat(grow(1_000, 100)).isZero();
  }
}
