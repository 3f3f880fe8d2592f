package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DelayLimitTest {
  @ParameterizedTest
  @ValueSource(ints = {900, 901, 2_048, 72_000, 1_209_600})
  void aMessagesDelayReachesItsShardWhole(int seconds) {
    var node = new TestNode();

    assertThat(send(node, seconds).status()).isEqualTo(200);
    var sent = (Call.Send) node.shards.calls.getLast();
    assertThat(sent.messages().getFirst().delaySeconds()).isEqualTo(seconds);
  }

  @Test
  void aQueuesOwnDelayKeepsTheLimitOfSqs() {
    var answer =
        new TestNode().call("CreateQueue", "{'QueueName':'a','Attributes':{'DelaySeconds':'901'}}");

    assertThat(answer.code()).isEqualTo("InvalidAttributeValue");
  }

  private static Answer send(TestNode node, int seconds) {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    return node.call(
        "SendMessage", "{'QueueUrl':'jobs','MessageBody':'x','DelaySeconds':" + seconds + "}");
  }
}
