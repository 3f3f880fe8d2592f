package com.tidewell.tideq.gateway;

import static com.tidewell.tideq.gateway.FakeCatalog.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import java.lang.management.ManagementFactory;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Floods of calls that reach no shard, and so no router's lines. */
class UnroutedFloodTest {
  private static final String SEND = "{'QueueUrl':'jobs','MessageBody':'x'}";
  private static final int CONNECTIONS = 10;
  private static final int MILLIS = 2_000;

  private final TestNode node = new TestNode();

  @BeforeEach
  void createQueue() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "ListQueues | {}",
        "SendMessage | {'QueueUrl':",
        "SendMessage | {'QueueUrl':'absent','MessageBody':'x'}",
        "NoSuchAction | {}"
      })
  void aTenantsFloodIsSlowedOnABusyNodeAndItsSendsAreNot(String action, String json) {
    node.loop.load = 1;

    assertThat(flood(node.request(action, json))).isBetween(100, 1_000);
    assertThat(node.call("SendMessage", SEND).code()).isEmpty();
  }

  @Test
  void forgeriesAreSlowedThoughNoShardIsSaturatedAndTheTenantThatTheyNameIsNot() {
    node.loop.load = 1;

    assertThat(flood(forgery())).isBetween(CONNECTIONS, 1_000);
    assertThat(node.call("ListQueues", "{}").code()).isEmpty();
  }

  @Test
  void aFloodStaysSlowedWhenThatHasRelievedTheNodeAndIsLetGoLater() {
    String list = node.request("ListQueues", "{}");
    node.loop.load = 1;
    assertThat(flood(list)).isLessThan(1_000);

    node.loop.load = 0.1;
    assertThat(flood(list)).isLessThan(1_000);

    node.loop.runFor(10_000);
    assertThat(flood(list)).isEqualTo(CONNECTIONS * MILLIS);
  }

  @Test
  void thousandsOfHeldListingsAreAllAnsweredAndLeaveRoomForSends() {
    node.loop.load = 1;
    String list = node.request("ListQueues", "{}");
    var sockets = Stream.generate(() -> node.connect().write(list)).limit(5_000).toList();

    assertThat(node.call("SendMessage", SEND).code()).isEmpty();
    node.loop.runFor(2_000);
    assertThat(sockets).extracting(socket -> socket.read().code()).containsOnly("");
  }

  @Test
  void aFewSuchCallsAreAnsweredAtOnceByABusyNode() {
    node.loop.load = 1;

    for (int call = 0; call < 1_000; call++) {
      assertThat(node.call("ListQueues", "{}").code()).isEmpty();
      node.loop.runFor(10);
    }
  }

  @Test
  void aFloodThatHangsUpAfterEachCallIsSlowed() {
    node.loop.load = 1;
    String list = node.request("ListQueues", "{}");

    for (int call = 0; call < CONNECTIONS * MILLIS; call++) {
      node.connect().write(list).close();
      if (call % CONNECTIONS == 0) node.loop.runFor(1);
    }

    assertThat(node.catalog.listings).isLessThan(1_000);
  }

  @Test
  void aHeldRefusalKeepsNoCopyOfItsRequest() {
    String padded = "{'QueueUrl':'jobs','Padding':'" + "x".repeat(1 << 20) + "'}";
    String request = node.request("ListQueueTags", padded);
    node.shards.holding = true;
    long before = liveBytes();

    var refused =
        Stream.generate(
                () -> {
                  var socket = node.connect().write(request);
                  node.shards
                      .held
                      .removeFirst()
                      .completeExceptionally(new RefusedException(Refusal.OVERLOADED));
                  return socket;
                })
            .limit(100)
            .toList();

    assertThat(liveBytes() - before).isLessThan(50 << 20);
    assertThat(refused).allMatch(socket -> socket.read() == null);
    node.loop.runFor(2_000);
    assertThat(refused).allMatch(socket -> socket.read().code().equals("ServiceUnavailable"));
  }

  @Test
  void aHeldForgeryKeepsNoCopyOfItsHead() {
    node.calls.isSaturated = true;
    String request = forgery().replaceFirst("\r\n", "\r\nPadding: " + "x".repeat(30_000) + "\r\n");
    long before = liveBytes();

    var forgers = Stream.generate(() -> node.connect().write(request)).limit(2_000).toList();

    assertThat(liveBytes() - before).isLessThan(30 << 20);
    node.loop.runFor(2_000);
    assertThat(forgers).allMatch(forger -> forger.read().code().equals("SignatureDoesNotMatch"));
  }

  private static long liveBytes() {
    var memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }

  private String forgery() {
    return node.request(new AccessKey(TENANT.id(), "wrong", 0), "AmazonSQS.SendMessage", SEND);
  }

  /** Each connection calls again within a millisecond of its answer. Returns how many came. */
  private int flood(String request) {
    var sockets = Stream.generate(() -> node.connect().write(request)).limit(CONNECTIONS).toList();
    int answers = 0;
    for (int millis = 0; millis < MILLIS; millis++) {
      node.loop.runFor(1);
      for (var socket : sockets) {
        if (socket.read() == null) continue;
        answers++;
        socket.write(request);
      }
    }
    sockets.forEach(TestNode.Socket::close);
    return answers;
  }
}
