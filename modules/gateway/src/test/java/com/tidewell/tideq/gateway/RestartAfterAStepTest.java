package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.ClusterClock;
import org.junit.jupiter.api.Test;

/** All wall clocks are stepped, a peer restarts 140 s later, and then a new send comes. */
class RestartAfterAStepTest {
  private final TestNode node = new TestNode();
  private final ClusterClock clock = node.loop.clusterClock();

  @Test
  void restartWithNoStepFailsNoSendToAQueueThatWasCreatedAgain() {
    assertThat(statusOfASendAfterARestart(0)).isEqualTo(200);
  }

  @Test
  void restartLongAfterAShortStepFailsNoSendToAQueueThatWasCreatedAgain() {
    assertThat(statusOfASendAfterARestart(9_000)).isEqualTo(200);
  }

  private int statusOfASendAfterARestart(long stepMillis) {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    node.catalog.deletedSeconds = node.loop.wallMillis() / 1_000;
    hearPeersFor(30);
    node.loop.stepWallClock(stepMillis);
    hearPeersFor(140);

    clock.hear(new ClusterClock(() -> 0, node.loop::wallMillis).reading());
    node.loop.runFor(500);

    return node.call("SendMessage", "{'QueueUrl':'jobs','MessageBody':'hi'}").status();
  }

  private void hearPeersFor(int seconds) {
    for (int i = 0; i < seconds; i++) {
      node.loop.runFor(1_000);
      clock.hear(clock.reading());
    }
  }
}
