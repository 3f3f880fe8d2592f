package com.tidewell.tideq.harness.load;

import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.HistoryWriter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    return create(owner, declare(name, Event.Queue.NONE, 0), Map.of());
  }

  /** Creates queues named by the prefix and a number. */
  public List<TestQueue> create(String prefix, int count) {
    List<TestQueue> created = new CopyOnWriteArrayList<>();
    traffic.repeat(count, CREATES_AT_ONCE, number -> created.add(create(prefix + number)));
    return created.stream().sorted(Comparator.comparing(TestQueue::name)).toList();
  }

  TestQueue createWithDeadLetters(String name, TestQueue target, int maxReceiveCount) {
    var policy = Map.of("deadLetterTargetArn", target.arn(), "maxReceiveCount", maxReceiveCount);
    return create(
        tenant,
        declare(name, target.id(), maxReceiveCount),
        Map.of("RedrivePolicy", JsonMapper.shared().writeValueAsString(policy)));
  }

  /** Creates a queue whose move tasks will all have this destination. */
  TestQueue createRedrivenTo(String name, TestQueue destination) {
    return create(tenant, declare(name, destination.id(), 0), Map.of());
  }

  /** Creates a queue that will subscribe to that topic, for the keys that the modulus divides. */
  TestQueue createSubscriber(String name, int topic, int modulus) {
    Event.Queue declared = declare(name, Event.Queue.NONE, 0);
    history.add(new Event.Subscriber(declared.queue(), topic, modulus));
    return create(tenant, declared, Map.of());
  }

  /** A number for the events that concern no test queue. */
  int declareOther(String name) {
    Event.Queue declared = declare(name, Event.Queue.NONE, 0);
    history.add(declared);
    return declared.queue();
  }

  void widen(TestQueue queue, int width) {
    var settings = Map.of("Width", Integer.toString(width));
    call(
        queue.tenant(),
        "SetQueueAttributes",
        Map.of("QueueUrl", queue.url(), "Attributes", settings));
  }

  private Event.Queue declare(String name, int movesTo, int maxReceiveCount) {
    return new Event.Queue(
        nextId.getAndIncrement(), name, name.endsWith(".fifo"), movesTo, maxReceiveCount);
  }

  private TestQueue create(Admin.Tenant owner, Event.Queue declared, Map<String, String> settings) {
    Map<String, String> attributes = new HashMap<>(settings);
    if (declared.fifo()) {
      attributes.put("FifoQueue", "true");
    }
    var request = Map.of("QueueName", declared.name(), "Attributes", attributes);
    var queue =
        new TestQueue(
            declared, owner, call(owner, "CreateQueue", request).path("QueueUrl").asString());
    history.add(declared);
    all.add(queue);
    return queue;
  }

  private JsonNode call(Admin.Tenant caller, String action, Object request) {
    return wire.insist(caller.key(), action, request, Set.of());
  }
}
