package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Reply;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request that waits behind another on its connection grows older meanwhile. */
class PipelinedAgeTest {
  private final TestNode node = new TestNode();
  private final String poll =
      node.request("ReceiveMessage", "{'QueueUrl':'jobs','WaitTimeSeconds':20}");
  private final String send = node.request("SendMessage", "{'QueueUrl':'jobs','MessageBody':'hi'}");

  @BeforeEach
  void createQueue() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    node.loop.runFor(5_000);
  }

  @Test
  void aSendThatHasWaitedOutALongPollIsNotBegun() {
    var socket = sendBehindAPoll(20_000);

    assertThat(socket.read().status()).isEqualTo(503);
    assertThat(node.shards.callsOf(Call.Send.class)).isEmpty();
    assertThat(socket.channel().isOpen()).isFalse();
  }

  @Test
  void aShortWaitCountsAlsoForWhatWasLeftInTheSocket() {
    long sentMillis = now();
    var socket = sendBehindAPoll(2_500);
    assertThat(socket.read().status()).isEqualTo(200);
    assertThat(node.shards.arrivedMillis).isBetween(sentMillis - 2_000, sentMillis);

    assertThat(socket.write(send).read().status()).isEqualTo(200);
    assertThat(node.shards.arrivedMillis).isBetween(sentMillis - 2_000, sentMillis);
  }

  @Test
  void aConnectionThatHasCaughtUpIsLikeAnyOther() {
    var socket = sendBehindAPoll(2_500);
    assertThat(socket.read().status()).isEqualTo(200);
    node.loop.runFor(60_000);

    assertThat(socket.write(send).read().status()).isEqualTo(200);
    assertThat(node.shards.arrivedMillis).isBetween(now() - 2_000, now());
    assertThat(socket.channel().isOpen()).isTrue();
  }

  @Test
  void aConnectionThatNeverCatchesUpIsClosedBeforeACallFails() {
    var socket = node.connect();
    for (int round = 0; round < 300 && socket.channel().isOpen(); round++) {
      socket.write(send + send);
      for (var answer = socket.read(); answer != null; answer = socket.read())
        assertThat(answer.status()).isEqualTo(200);
      node.loop.runFor(100);
    }

    assertThat(socket.channel().isOpen()).isFalse();
  }

  /** Returns once the poll's answer has been read. */
  private TestNode.Socket sendBehindAPoll(long waitMillis) {
    node.shards.holding = true;
    var socket = node.connect().write(poll + send);
    node.loop.runFor(waitMillis);
    node.shards.holding = false;
    node.shards.held.getFirst().complete(new Reply.Messages(List.of()));
    assertThat(socket.read().status()).isEqualTo(200);
    return socket;
  }

  private long now() {
    return node.loop.clusterClock().nowMillis();
  }
}
