package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.gateway.wire.SqsError;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeavingClientTest {
  private final List<Traffic> traffic = new ArrayList<>();
  private final TestNode node =
      new TestNode(
          new Gateway(
              new GatewaySettings(TestNode.SECRET, null, 64 << 20, 10),
              (_, _) -> false,
              traffic::add));

  @ParameterizedTest
  @CsvSource({"SendMessage, 1", "SendMessage, 3", "ReceiveMessage, 1", "ReceiveMessage, 3"})
  void aCallWhoseClientHasGoneBeforeItStartsIsNoFailureOfTheCluster(String action, int width) {
    node.call("CreateQueue", "{'QueueName':'jobs','Attributes':{'Width':'" + width + "'}}");
    node.shards.holding = true;
    var tasks = new ArrayList<Runnable>();
    node.loop.executor = tasks::add;
    String request = "{'QueueUrl':'jobs','MessageBody':'x','WaitTimeSeconds':20}";

    node.connect().write(node.request(action, request)).close();
    while (!tasks.isEmpty()) tasks.removeFirst().run();
    node.loop.runFor(1_000);

    assertThat(node.shards.held).isEmpty();
    assertThat(Traffic.recentServerErrors(traffic)).isZero();
    assertThat(Traffic.failures(traffic, SqsError.UNAVAILABLE)).isZero();
  }
}
