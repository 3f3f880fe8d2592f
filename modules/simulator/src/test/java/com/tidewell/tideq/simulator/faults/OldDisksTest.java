package com.tidewell.tideq.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.Terms;
import com.tidewell.tideq.raft.log.Lineage;
import com.tidewell.tideq.raft.log.Lineage.Reign;
import com.tidewell.tideq.simulator.faults.OldDisks.Position;
import java.util.List;
import org.junit.jupiter.api.Test;

class OldDisksTest {
  private static final long DISK_TERM = 3;
  private static final long AFTER_LOSS = Terms.firstOfEra(Terms.FIRST_LOSS_IN_PLACE, 1);
  private static final long AFTER_NEXT_LOSS = Terms.firstOfEra(Terms.FIRST_LOSS_IN_PLACE + 1, 1);
  private static final Position FINALIZED = new Position(AFTER_NEXT_LOSS, 900);

  @Test
  void aLeaderThatGotItsSnapshotBeforeFinalizingCannotTell() {
    assertThat(isExcused(new Reign(AFTER_LOSS, 500, 0), DISK_TERM)).isTrue();
  }

  @Test
  void aLaterSnapshotShouldHaveBroughtALineage() {
    assertThat(isExcused(new Reign(AFTER_NEXT_LOSS, 901, 0), DISK_TERM)).isFalse();
  }

  @Test
  void aLineageThatReachesBackToTheDiskIsNoExcuse() {
    assertThat(isExcused(new Reign(DISK_TERM + 1, 200, 0), DISK_TERM)).isFalse();
  }

  @Test
  void norIsOneThatIsShortForAnotherReason() {
    assertThat(isExcused(new Reign(AFTER_LOSS, 500, 7), DISK_TERM)).isFalse();
  }

  @Test
  void aReplicaThatHasCaughtUpIsNotExcusedAfterTheNextLoss() {
    assertThat(isExcused(new Reign(AFTER_NEXT_LOSS, 800, 0), AFTER_LOSS)).isFalse();
  }

  private static boolean isExcused(Reign leadersFirst, long lastTerm) {
    return OldDisks.cannotTell(new Lineage(List.of(leadersFirst)), FINALIZED, DISK_TERM, lastTerm);
  }
}
