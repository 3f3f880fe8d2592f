package com.tidewell.tideq.raft.recovery;

import static com.tidewell.tideq.base.ClusterVersion.NONE;
import static com.tidewell.tideq.base.ClusterVersion.V9;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.disk.Mark;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node is upgraded and makes promises. Then its disk from before the upgrade is put back. */
class AgeTest {
  private final RandomGenerator random = new SplittableRandom(1);
  private final BootHistory snapshot = new BootHistory(null, 0, 1_000, random);
  private final Mark mark = Mark.blank();

  @BeforeEach
  void upgrade() {
    long run = start(snapshot, 2_000).boot();
    mark.begin(run);
    mark.promise(run, 900);
  }

  @Test
  void markSaysNothingOfADiskThatTheLastReleaseHasRunSince() {
    var underTheLastRelease = start(snapshot, 3_000);

    assertThat(ageAtStart(underTheLastRelease, NONE)).isEqualTo(Age.UNKNOWN);
  }

  @Test
  void diskStaysOldThroughRunsOfThisRelease() {
    assertThat(ageAtStart(snapshot, NONE)).isEqualTo(Age.OLD);
    var again = start(snapshot, 3_000);
    mark.begin(again.boot());

    assertThat(ageAtStart(again, NONE)).isEqualTo(Age.OLD);
  }

  /** A fast clock can make an earlier run look later. */
  @Test
  void orderOfRunsExcusesNoDiskOnceTheUpgradeIsFinalized() {
    assertThat(ageAtStart(start(snapshot, 3_000), V9)).isEqualTo(Age.OLD);
  }

  private Age ageAtStart(BootHistory disk, int version) {
    return Age.of(start(disk, 9_000), mark, new ClusterVersion(version));
  }

  private BootHistory start(BootHistory disk, long wallMillis) {
    return new BootHistory(new Decoder(disk.toBytes()), 500, wallMillis, random);
  }
}
