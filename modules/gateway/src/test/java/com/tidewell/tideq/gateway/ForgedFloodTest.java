package com.tidewell.tideq.gateway;

import static com.tidewell.tideq.gateway.FakeCatalog.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Callers that know a tenant's key ID and not its secret, on a node that is saturated. */
class ForgedFloodTest {
  private static final String SEND = "{'QueueUrl':'jobs','MessageBody':'x'}";

  /** So little memory that the forgeries would fill it, were they kept. */
  private final TestNode node = new TestNode(2 << 20);

  @Test
  void forgeriesTakeNoPlaceInTheTenantsLineAndAreAnsweredSlowly() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    node.calls.isSaturated = true;
    var forgery =
        node.request(new AccessKey(TENANT.id(), "wrong", 0), "AmazonSQS.SendMessage", SEND);
    var forgers = Stream.generate(() -> node.connect().write(forgery)).limit(1_000).toList();

    assertThat(node.call("SendMessage", SEND).code()).isEmpty();
    assertThat(forgers).allMatch(forger -> forger.read() == null);
    node.loop.runFor(2_000);
    assertThat(forgers).allMatch(forger -> forger.read().code().equals("SignatureDoesNotMatch"));
  }

  @Test
  void wrongKeyIsRefusedAtOnceByANodeThatIsNotSaturated() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");

    var forgery =
        node.request(new AccessKey(TENANT.id(), "wrong", 0), "AmazonSQS.SendMessage", SEND);
    var caller = node.connect().write(forgery);
    node.loop.runFor(1);

    assertThat(caller.read()).isNotNull().returns("SignatureDoesNotMatch", answer -> answer.code());
  }

  @Test
  void aRefusalForOverloadIsHeldSoThatRetriesCannotFillTheLoop() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    node.shards.holding = true;
    var caller = node.connect().write(node.request("SendMessage", SEND));

    node.shards.held.removeFirst().completeExceptionally(new RefusedException(Refusal.OVERLOADED));

    node.loop.runFor(199);
    assertThat(caller.read()).isNull();
    node.loop.runFor(1);
    assertThat(caller.read()).isNotNull().returns("ServiceUnavailable", answer -> answer.code());
  }

  @Test
  void aSendThatCouldGetNoTurnIsRefusedUnreadWhileOtherCallsGoOn() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    node.calls.isSaturated = true;
    node.calls.hasTooManySends = true;
    node.shards.holding = true;
    var forgery =
        node.request(new AccessKey(TENANT.id(), "wrong", 0), "AmazonSQS.SendMessage", SEND);
    var senders =
        Stream.of(node.request("SendMessage", SEND), forgery)
            .map(request -> node.connect().write(request))
            .toList();
    node.connect().write(node.request("ReceiveMessage", "{'QueueUrl':'jobs'}"));

    assertThat(node.shards.held).hasSize(1);
    assertThat(senders).allMatch(sender -> sender.read() == null);
    node.loop.runFor(2_000);
    assertThat(senders).allMatch(sender -> sender.read().code().equals("ServiceUnavailable"));
  }

  @Test
  void aClientThatLeavesWhileItsRefusalIsHeldEndsNobodyElsesReceive() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    node.shards.holding = true;
    String receive = node.request("ReceiveMessage", "{'QueueUrl':'jobs','WaitTimeSeconds':20}");
    var refused = node.connect().write(receive);
    node.shards.held.removeFirst().completeExceptionally(new RefusedException(Refusal.OVERLOADED));
    assertThat(refused.read()).isNull();
    var other = node.connect().write(receive);

    refused.close();

    assertThat(node.shards.held).singleElement().matches(poll -> !poll.isDone(), "still waits");
    assertThat(other.read()).isNull();
  }
}
