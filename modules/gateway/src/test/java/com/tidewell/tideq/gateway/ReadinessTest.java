package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class ReadinessTest {
  private static final String HEALTH = "GET /health/ready HTTP/1.1\r\nHost: x\r\n\r\n";

  @Test
  void slowNodeIsReadyExceptToABalancerThatWouldSpareIt() {
    var node = new TestNode();
    var sparing = HEALTH.replace("ready", "ready?spare=slow");
    assertThat(node.exchange(sparing).status()).isEqualTo(200);

    node.catalog.slow = true;

    assertThat(node.exchange(sparing).status()).isEqualTo(404);
    assertThat(node.exchange(HEALTH).status()).isEqualTo(200);
  }

  @Test
  void stoppingNodeHasItsBalancerDrainIt() {
    var node = new TestNode();

    var left = node.gateway.letClientsLeave();
    node.loop.runFor(1);

    assertThat(left).isDone();
    assertThat(node.exchange(HEALTH.replace("ready", "ready?spare=slow")).status()).isEqualTo(404);
  }

  @Test
  void aNodeBackFromALongCutIsReadyOnlyOnceItTakesCalls() {
    var node = new TestNode();
    var clock = node.loop.clusterClock();
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    var send = node.request("SendMessage", "{'QueueUrl':'jobs','MessageBody':'hi'}");
    clock.hear(clock.reading());
    node.loop.runFor(12_000);
    clock.hear(clock.reading());

    var statuses = new ArrayList<Integer>();
    for (int i = 0; i < 30; i++) {
      statuses.add(node.exchange(send).status());
      assertThat(node.exchange(HEALTH).status()).isEqualTo(statuses.getLast());
      node.loop.runFor(100);
    }
    assertThat(statuses).startsWith(503).endsWith(200);
  }
}
