package com.tidewell.tideq.gateway;

import static com.tidewell.tideq.gateway.FakeCatalog.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Reply;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Callers that know a tenant's key ID and not its secret, on a node that is limiting calls. */
class ForgedFloodTest {
  private static final String SEND = "{'QueueUrl':'jobs','MessageBody':'x'}";

  /** So little memory that five hundred waiting calls would fill the room for them. */
  private final TestNode node = new TestNode(2 << 20);

  @Test
  void forgeriesTakeNoPlaceInTheTenantsLineAndAreAnsweredSlowly() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    makeCallsSlow();
    var forgery =
        node.request(new AccessKey(TENANT.id(), "wrong", 0), "AmazonSQS.SendMessage", SEND);
    var forgers = Stream.generate(() -> node.connect().write(forgery)).limit(1_000).toList();

    assertThat(node.call("SendMessage", SEND).code()).isEmpty();
    assertThat(forgers).allMatch(forger -> forger.read() == null);
    node.loop.runFor(2_000);
    assertThat(forgers).allMatch(forger -> forger.read().code().equals("SignatureDoesNotMatch"));
  }

  @Test
  void wrongKeyIsRefusedAtOnceWhenTheNodeHasGoneIdle() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    makeCallsSlow();
    node.loop.runFor(60_000);

    var forgery =
        node.request(new AccessKey(TENANT.id(), "wrong", 0), "AmazonSQS.SendMessage", SEND);
    var caller = node.connect().write(forgery);
    node.loop.runFor(1);

    assertThat(caller.read()).isNotNull().returns("SignatureDoesNotMatch", answer -> answer.code());
  }

  private void makeCallsSlow() {
    node.shards.holding = true;
    for (int round = 0; round < 6; round++) {
      node.connect().write(node.request("SendMessage", SEND));
      node.loop.runFor(100);
      node.shards.held.removeFirst().complete(new Reply.Sent(List.of(1L)));
    }
    node.shards.holding = false;
  }
}
