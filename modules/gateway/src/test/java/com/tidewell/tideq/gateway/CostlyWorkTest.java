package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.AccessKey;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CostlyWorkTest {
  private static final int STEP_MILLIS = 30;

  private final TestNode node = new TestNode();

  @Test
  void aTenantsCostlyCallsRunOneAtATimeAndOthersAreServedBetweenThem() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    node.loop.stepCpuMillis = STEP_MILLIS;

    var flood = Stream.generate(() -> listTopics(FakeCatalog.TENANT)).limit(10).toList();

    assertThat(answered(flood)).isEqualTo(1);
    assertThat(listTopics(FakeCatalog.STRANGER).read().code()).isEmpty();
    assertThat(node.call("SendMessage", "{'QueueUrl':'jobs','MessageBody':'a'}").code()).isEmpty();
    for (int left = 9; left > 0; left--) {
      node.loop.runFor(STEP_MILLIS);
      assertThat(answered(flood)).isEqualTo(1);
    }
  }

  private TestNode.Socket listTopics(AccessKey key) {
    return node.connect().write(node.request(key, "AmazonSNS.ListTopics", "{}"));
  }

  private static long answered(List<TestNode.Socket> sockets) {
    return sockets.stream()
        .map(TestNode.Socket::read)
        .filter(answer -> answer != null && answer.code().isEmpty())
        .count();
  }
}
