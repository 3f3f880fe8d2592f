package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.base.Invariant;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BrokenInvariantTest {
  private final TestNode node = new TestNode();

  /** Netty would only log it, and the node would go on with whatever was half done. */
  @ParameterizedTest
  @ValueSource(strings = {"SendMessage", "ReceiveMessage", "PurgeQueue"})
  void oneThatBreaksAsACallStartsReachesTheLoop(String action) {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    var broken = Invariant.broken("the router is confused");
    node.shards.failure = broken;
    var tasks = new ArrayList<Runnable>();
    node.loop.executor = tasks::add;

    node.connect().write(node.request(action, "{'QueueUrl':'jobs','MessageBody':'hello'}"));
    // The first task serves the requests that have arrived.
    tasks.removeFirst().run();

    assertThat(tasks).hasSize(1);
    assertThatThrownBy(tasks.getFirst()::run).isSameAs(broken);
  }
}
