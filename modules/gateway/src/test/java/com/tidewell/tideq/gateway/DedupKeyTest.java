package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DedupKeyTest {
  private static final String SEND = "{'QueueUrl':'jobs','MessageBody':'hello'}";

  private final TestNode node = new TestNode();

  @BeforeEach
  void createQueues() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    node.call("CreateQueue", "{'QueueName':'other'}");
  }

  @Test
  void anSdksRetryHasItsOriginalsHashAndOnlyTheOriginalIsMarked() {
    node.call("SendMessage", SEND, attempt("id-1", 1));
    node.loop.runFor(5_000);
    node.call("SendMessage", SEND, attempt("id-1", 2));

    var original = node.shards.sentKeys().getFirst();
    assertThat(original.attempt()).isNotZero();
    assertThat(node.shards.sentKeys().getLast())
        .isEqualTo(new DedupKey(original.high(), original.low(), AttemptTag.RETRY));
  }

  @Test
  void twoFirstAttemptsSignedAtDifferentTimesAreMarkedApart() {
    node.call("SendMessage", SEND, attempt("id-1", 1));
    node.loop.runFor(1_000);
    node.call("SendMessage", SEND, attempt("id-1", 1));

    assertThat(node.shards.sentKeys())
        .extracting(DedupKey::attempt)
        .doesNotHaveDuplicates()
        .doesNotContain(0L);
  }

  @Test
  void anEqualInvocationIdAloneNeverJoinsTwoSends() {
    var same = attempt("id-1", 2);
    node.call("SendMessage", SEND, same);
    node.call("SendMessage", SEND.replace("hello", "bye"), same);
    node.call("SendMessage", SEND.replace("jobs", "other"), same);
    node.call(
        "SendMessage",
        SEND.replace("}", ",'MessageAttributes':{'a':{'DataType':'String','StringValue':'b'}}}"),
        same);
    node.call(
        "SendMessageBatch",
        "{'QueueUrl':'jobs','Entries':[{'Id':'a','MessageBody':'hello'},{'Id':'b','MessageBody':'hello'}]}",
        same);

    assertThat(node.shards.sentKeys()).hasSize(6).doesNotHaveDuplicates();
  }

  @Test
  void equalSendsWithNoInvocationIdAreDifferentMessages() {
    node.call("SendMessage", SEND);
    node.call("SendMessage", SEND);
    assertThat(node.shards.sentKeys()).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void aDedupIdWinsOverEverythingButTheQueuesIdentity() {
    String named = SEND.replace("}", ",'MessageDeduplicationId':'order-1'}");
    node.call("SendMessage", named, attempt("id-1", 1));
    node.call("SendMessage", named.replace("hello", "bye"), attempt("id-2", 1));
    node.call("DeleteQueue", "{'QueueUrl':'jobs'}");
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    node.call("SendMessage", named);

    var keys = node.shards.sentKeys();
    assertThat(keys.get(0)).isEqualTo(keys.get(1)).isNotEqualTo(keys.get(2));
  }

  @Test
  void aRetriedPurgeHasItsOriginalsHashAndANewPurgeHasAnother() {
    for (var headers : List.of(attempt("id-1", 1), attempt("id-1", 2), attempt("id-2", 1))) {
      node.call("PurgeQueue", "{'QueueUrl':'jobs'}", headers);
    }
    var hashes =
        node.shards.callsOf(Call.Purge.class).stream().map(purge -> purge.key().high()).toList();
    assertThat(hashes.get(0)).isEqualTo(hashes.get(1)).isNotEqualTo(hashes.get(2));
  }

  @Test
  void aReceiveReplaysOnlyWhenItSaysThatItIsARetry() {
    node.call("ReceiveMessage", "{'QueueUrl':'jobs'}", attempt("id-1", 1));
    node.call("ReceiveMessage", "{'QueueUrl':'jobs'}", attempt("id-1", 2));

    var receives = node.shards.callsOf(Call.Receive.class);
    assertThat(receives).extracting(Call.Receive::replay).containsExactly(false, true);
    assertThat(receives.getLast().attempt()).isEqualTo(receives.getFirst().attempt());
  }

  private static String[] attempt(String invocation, int number) {
    return new String[] {
      "User-Agent",
      "aws-sdk-java/2.59.7 md/io#sync",
      "amz-sdk-invocation-id",
      invocation,
      "amz-sdk-request",
      "ttl=20270105T132613Z; attempt=" + number + "; max=3"
    };
  }
}
