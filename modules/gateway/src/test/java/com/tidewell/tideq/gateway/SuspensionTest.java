package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.ClusterClock;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests wait in the kernel while the machine sleeps, and only a peer's frame shows that. */
class SuspensionTest {
  private final TestNode node = new TestNode();
  private final ClusterClock clock = node.loop.clusterClock();
  private final String send = node.request("SendMessage", "{'QueueUrl':'jobs','MessageBody':'hi'}");

  @BeforeEach
  void meetAPeer() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    clock.hear(clock.reading());
    node.loop.runFor(5_000);
  }

  @Test
  void nothingIsReadOnceALongSleepIsKnown() {
    var open = node.connect();
    hearOfSleep(340_000);

    open.write(send);
    var acceptedByTheKernel = node.connect().write(send);

    assertThat(node.shards.calls).isEmpty();
    assertThat(List.of(open, acceptedByTheKernel)).noneMatch(socket -> socket.channel().isOpen());
    node.loop.runFor(3_000);
    assertThat(node.exchange(send).status()).isEqualTo(200);
  }

  @Test
  void aShortSleepCountsTowardTheAgeOfWhatIsReadAfterIt() {
    var open = node.connect();
    long asleepMillis = clock.nowMillis();
    hearOfSleep(8_000);
    node.loop.runFor(1_000);

    open.write(send);

    assertThat(node.shards.arrivedMillis).isBetween(asleepMillis - 2_000, asleepMillis);
  }

  @Test
  void nothingThatMayBeFromBeforeAGapIsBegun() {
    hearOfSleep(0);
    node.loop.runFor(11_000);
    var open = node.connect();
    hearOfSleep(0);

    open.write(node.request("DeleteQueue", "{'QueueUrl':'jobs'}"));

    assertThat(open.read().status()).isEqualTo(503);
    node.loop.runFor(3_000);
    assertThat(node.exchange(send).status()).isEqualTo(200);
  }

  private void hearOfSleep(long millis) {
    var own = clock.reading();
    clock.hear(
        new ClusterClock.Reading(
            own.origin(),
            own.millis() + millis,
            0,
            own.sendersMillis() + millis,
            own.wallMillis() + millis,
            0));
  }
}
