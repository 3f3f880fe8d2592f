package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.retry.AttemptStamp;
import org.junit.jupiter.api.Test;

class NamedReceiveTest {
  @Test
  void itsShardCanTellARetryFromTheFirstAttempt() {
    var node = new TestNode();
    node.call("CreateQueue", "{'QueueName':'jobs.fifo','Attributes':{'FifoQueue':'true'}}");

    for (int number = 1; number <= 3; number++)
      node.call(
          "ReceiveMessage",
          "{'QueueUrl':'jobs.fifo','ReceiveRequestAttemptId':'a'}",
          "User-Agent",
          "Botocore/1.43",
          "amz-sdk-invocation-id",
          number <= 2 ? "id-1" : "id-2",
          "amz-sdk-request",
          "attempt=" + (number <= 2 ? number : 1));

    var receives = node.shards.callsOf(Call.Receive.class);
    assertThat(receives)
        .extracting(each -> AttemptStamp.number(each.stamp()))
        .containsExactly(1, 2, 1);
    assertThat(receives)
        .extracting(each -> AttemptStamp.areOfOneCall(each.stamp(), receives.getFirst().stamp()))
        .containsExactly(true, true, false);
  }
}
