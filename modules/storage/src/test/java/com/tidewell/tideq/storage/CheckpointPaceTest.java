package com.tidewell.tideq.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CheckpointPaceTest {
  private static final int GROUPS = 8;

  private final TestNode node = TestNode.started(1);
  private final List<Long> cutMillis = new ArrayList<>();

  @Test
  void aCheckpointThatNothingWaitsForSpreadsItsCuts() {
    changeEveryGroup();

    node.simulation.runUntil(() -> cutMillis.size() == GROUPS);

    for (int i = 1; i < GROUPS; i++)
      assertThat(cutMillis.get(i) - cutMillis.get(i - 1)).isGreaterThan(10);
  }

  @Test
  void aWaiterHurriesTheCheckpointThatIsUnderWay() {
    changeEveryGroup();
    node.simulation.runUntil(() -> cutMillis.size() == 1);

    node.checkpoint(0);

    assertThat(cutMillis.get(GROUPS - 1) - cutMillis.get(1)).isLessThan(10);
    assertThat(cutMillis.getLast() - cutMillis.get(GROUPS)).isLessThan(10);
  }

  @Test
  void nodesThatWriteTheSameBytesCheckpointAtDifferentPlaces() {
    var places =
        LongStream.range(0, 8)
            .map(CheckpointPaceTest::recordsUntilThirdCheckpoint)
            .summaryStatistics();

    assertThat(places.getMax() - places.getMin()).isGreaterThan(10);
  }

  private void changeEveryGroup() {
    for (int group = 0; group < GROUPS; group++) {
      node.group(group).beforeCheckpoint(() -> cutMillis.add(node.loop.nowMillis()));
      node.commit(group, "a change");
    }
  }

  private static long recordsUntilThirdCheckpoint(long seed) {
    var node = TestNode.started(seed);
    long records = 0;
    for (; node.storage.stats().checkpoints() < 3; records++) node.commit(0, "a body", 4000);
    return records;
  }
}
