package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.stream.Stream;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 is down while a dedup ID's window ends, and the ID is then used again. */
class ExpiredDedupIdTest extends LostShardScenario {
  @BeforeEach
  void replaceNodesAsLateAsByDefault() {
    cluster.replaceAfterMillis = 600_000;
    cluster.kill(1, 2, 3, 4, 5);
    cluster.start(1, 2, 3, 4, 5);
    cluster.awaitReady();
  }

  @Test
  void idIsFreeOnceTheAbsentNodeIsBack() {
    assertThat(deliveredOfAReusedIdAfter(() -> cluster.start(1))).containsExactly("new");
  }

  @Test
  void idIsRefusedUntilItIsSurelyFreeIfOnlyTheAbsentNodeSurvives() {
    var delivered =
        deliveredOfAReusedIdAfter(() -> {
          cluster.kill(4, 5);
          cluster.start(1);
          loseTheOthersAndRecover();
          assertThat(cluster.refusal(cluster.call(2, queue(lost), sendUnderOneId("new"))))
              .isEqualTo(Refusal.OVERTAKEN);
          cluster.simulation.runFor(Stream.DEDUP_WINDOW_MILLIS);
        });

    assertThat(delivered).containsExactly("new");
  }

  private List<String> deliveredOfAReusedIdAfter(Runnable comeBack) {
    call(lost, sendUnderOneId("old"));
    drain(lost);
    cluster.simulation.runFor(2_000);
    cluster.kill(1);
    cluster.simulation.runFor(Stream.DEDUP_WINDOW_MILLIS + 60_000);

    comeBack.run();

    call(lost, sendUnderOneId("new"));
    return drain(lost);
  }

  private static Call.Send sendUnderOneId(String body) {
    var key = new DedupKey(5, 6, AttemptTag.NAMED);
    return new Call.Send(List.of(new Call.Outgoing(key, 0, 0, Bytes.utf8(body))));
  }
}
