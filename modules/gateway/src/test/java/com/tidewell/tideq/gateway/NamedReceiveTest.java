package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.simkit.KnownBug;
import org.junit.jupiter.api.Test;

class NamedReceiveTest {
  @Test
  @KnownBug("With a ReceiveRequestAttemptId, a late first attempt can claim messages for nobody")
  void itsShardCanTellARetryFromTheFirstAttempt() {
    var node = new TestNode();
    node.call("CreateQueue", "{'QueueName':'jobs.fifo','Attributes':{'FifoQueue':'true'}}");

    for (int number = 1; number <= 2; number++)
      node.call(
          "ReceiveMessage",
          "{'QueueUrl':'jobs.fifo','ReceiveRequestAttemptId':'a'}",
          "User-Agent",
          "Botocore/1.43",
          "amz-sdk-invocation-id",
          "id-1",
          "amz-sdk-request",
          "attempt=" + number);

    var receives = node.shards.callsOf(Call.Receive.class);
    assertThat(receives.getLast().number()).isGreaterThan(receives.getFirst().number());
  }
}
