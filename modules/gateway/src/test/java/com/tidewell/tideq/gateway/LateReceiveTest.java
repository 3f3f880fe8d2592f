package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LateReceiveTest {
  private static final String CREATE =
      "{'QueueName':'jobs.fifo','Attributes':{'FifoQueue':'true'}}";

  private final TestNode node = new TestNode();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'QueueUrl':'jobs.fifo'}",
        "{'QueueUrl':'jobs.fifo','ReceiveRequestAttemptId':'a'}"
      })
  void aFirstAttemptWhoseRetryWentToADeletedQueueClaimsNothingFromTheNext(String receive) {
    node.call("CreateQueue", CREATE);
    node.call("ReceiveMessage", receive, attempt("id-1", 2));
    node.catalog.formerReceives = node.shards.callsOf(Call.Receive.class);
    node.call("DeleteQueue", "{'QueueUrl':'jobs.fifo'}");
    node.catalog.deletedSeconds = node.loop.wallMillis() / 1000;
    node.call("CreateQueue", CREATE);

    assertThat(node.call("ReceiveMessage", receive, attempt("id-1", 1)).status()).isEqualTo(503);
    assertThat(node.shards.callsOf(Call.Receive.class)).hasSize(1);

    assertThat(node.call("ReceiveMessage", receive, attempt("id-2", 1)).status()).isEqualTo(200);
    assertThat(node.call("ReceiveMessage", receive, attempt("id-1", 3)).status()).isEqualTo(200);
  }

  @Test
  void aFirstAttemptClaimsNothingFromAPartThatWasAddedSinceItsRetry() {
    node.call("CreateQueue", "{'QueueName':'jobs','Attributes':{'Width':'4'}}");
    node.call("ReceiveMessage", "{'QueueUrl':'jobs'}", attempt("id-1", 2));
    node.catalog.setFormerWidths("jobs", List.of(1));
    node.shards.receivesAt.keySet().removeIf(added -> added.shard() > 0);
    node.shards.calls.clear();
    for (int i = 0; i < 40; i++)
      node.call("SendMessage", "{'QueueUrl':'jobs','MessageBody':'job'}");

    assertThat(node.call("ReceiveMessage", "{'QueueUrl':'jobs'}", attempt("id-1", 1)).status())
        .isEqualTo(503);

    assertThat(node.shards.callsOf(Call.Receive.class)).isEmpty();
    assertThat(node.call("ReceiveMessage", "{'QueueUrl':'jobs'}", attempt("id-2", 1)).body())
        .contains("job");
  }

  private static String[] attempt(String id, int number) {
    return new String[] {
      "User-Agent",
      "Botocore/1.43",
      "amz-sdk-invocation-id",
      id,
      "amz-sdk-request",
      "attempt=" + number
    };
  }
}
