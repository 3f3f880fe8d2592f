package com.tidewell.tideq.harness.load;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.HistoryWriter;
import com.tidewell.tideq.harness.support.Wait;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Creates the test queues, and declares them in the history. */
public final class Queues {
  private static final int CREATES_AT_ONCE = 32;

  private final List<TestQueue> all = new CopyOnWriteArrayList<>();
  private final AtomicInteger nextId = new AtomicInteger();
  private final Wire wire;
  private final HistoryWriter history;
  private final Traffic traffic;
  private final Admin.Tenant tenant;

  Queues(Wire wire, HistoryWriter history, Traffic traffic, Admin.Tenant tenant) {
    this.wire = wire;
    this.history = history;
    this.traffic = traffic;
    this.tenant = tenant;
  }

  public List<TestQueue> all() {
    return List.copyOf(all);
  }

  /** A name that ends in {@code .fifo} makes a FIFO queue. */
  public TestQueue create(String name) {
    return create(tenant, name);
  }

  public TestQueue create(Admin.Tenant owner, String name) {
    boolean fifo = name.endsWith(".fifo");
    var declared = new Event.Queue(nextId.getAndIncrement(), name, fifo, Event.Queue.NONE, 0);
    return create(owner, declared, fifo ? Map.of("FifoQueue", "true") : Map.of());
  }

  /** Creates queues named by the prefix and a number. */
  public List<TestQueue> create(String prefix, int count) {
    List<TestQueue> created = new CopyOnWriteArrayList<>();
    traffic.repeat(count, CREATES_AT_ONCE, number -> created.add(create(prefix + number)));
    return created.stream().sorted(Comparator.comparing(TestQueue::name)).toList();
  }

  public TestQueue createWithDeadLetters(String name, TestQueue target, int maxReceiveCount) {
    var request = Map.of("QueueUrl", target.url(), "AttributeNames", List.of("QueueArn"));
    String arn = call(tenant, "GetQueueAttributes", request).at("/Attributes/QueueArn").asString();
    var policy = Map.of("deadLetterTargetArn", arn, "maxReceiveCount", maxReceiveCount);
    var declared =
        new Event.Queue(nextId.getAndIncrement(), name, false, target.id(), maxReceiveCount);
    return create(
        tenant, declared, Map.of("RedrivePolicy", JsonMapper.shared().writeValueAsString(policy)));
  }

  private TestQueue create(Admin.Tenant owner, Event.Queue declared, Map<String, String> settings) {
    var request = Map.of("QueueName", declared.name(), "Attributes", settings);
    var queue =
        new TestQueue(
            declared, owner, call(owner, "CreateQueue", request).path("QueueUrl").asString());
    history.add(declared);
    all.add(queue);
    return queue;
  }

  private JsonNode call(Admin.Tenant caller, String action, Object request) {
    return Wait.toGet(
        action,
        () ->
            Wire.resultOf(
                action,
                wire.call(wire.anyNode(), caller.key(), Actions.sqs(action), request, null)));
  }
}
