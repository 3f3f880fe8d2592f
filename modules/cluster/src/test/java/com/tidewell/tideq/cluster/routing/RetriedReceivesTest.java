package com.tidewell.tideq.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RetriedReceivesTest {
  @Test
  void ofTwoFullTablesTheNewerIsKeptWhicheverReplicaComesToLead() {
    var stale = filled(0, 1_000);
    var fresh = filled(5_000, 2_000);
    var staleRetries = stale.recent(3_000);

    stale.merge(fresh.recent(3_000), 3_000);
    fresh.merge(staleRetries, 3_000);

    assertThat(stale.recent(3_000))
        .isEqualTo(fresh.recent(3_000))
        .isEqualTo(filled(5_000, 2_000).recent(3_000));
  }

  @Test
  void aCallKeepsItsHighestNumber() {
    var leaders = filled(0, 2_000);
    var followers = new RetriedReceives();
    followers.note(7, 3, 1_000);

    leaders.merge(followers.recent(3_000), 3_000);

    assertThat(leaders.numberOf(7)).isEqualTo(3);
  }

  private static RetriedReceives filled(long firstKey, long atMillis) {
    var retried = new RetriedReceives();
    for (int i = 0; i < 1_024; i++) retried.note(firstKey + i, 2, atMillis);
    return retried;
  }
}
