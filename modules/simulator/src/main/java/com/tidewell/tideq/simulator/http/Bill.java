package com.tidewell.tideq.simulator.http;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.World;
import java.util.ArrayList;
import java.util.List;

/**
 * A tenant that knows just how many messages it has sent, some to queues that it then deletes, and
 * holds its usage to that.
 */
final class Bill {
  private static final int QUEUES = 6;

  /** Long enough for a few rounds of every node's meter. */
  private static final long SETTLING_MILLIS = 30_000;

  private final World world;
  private final Sdk sdk;
  private final AccessKey key;
  private final List<Call> calls = new ArrayList<>();

  /** The sends that have yet to be acknowledged. Each has a dedup ID. */
  private final List<Request> unsettled = new ArrayList<>();

  private int sends;

  /** The cluster must be sound. */
  Bill(World world, Sdk sdk, AccessKey key) {
    this.world = world;
    this.sdk = sdk;
    this.key = key;
    for (int queue = 0; queue < QUEUES; queue++)
      calls.add(sdk.demand(Request.sqs(key, "CreateQueue", "QueueName", "billed" + queue)));
    // A shard's first reading goes by its node's clock, which may soon jump.
    world.simulation.runFor(10_000);
  }

  /** The first queue stays. */
  void open() {
    for (int queue = 0; queue < QUEUES; queue++)
      sendSome("billed" + queue, queue == 0 ? Integer.MAX_VALUE : world.dice.between(1, 12));
  }

  void judge() {
    unsettled.forEach(send -> calls.add(sdk.demand(send, this::isStoredAtUnknownTime)));
    world.simulation.runFor(SETTLING_MILLIS);
    var usage = sdk.demand(Request.sqs(key, "GetUsage")).result;
    long mayHaveSucceeded =
        calls.stream()
            .flatMap(call -> call.attempts.stream())
            .filter(each -> each.response.isSuccess() || each.response.status() <= 0)
            .count();
    if (sum(usage, "sent") != sends)
      throw new AssertionError(
          "usage: %d messages were stored, and %d are billed".formatted(sends, sum(usage, "sent")));
    if (sum(usage, "calls") > mayHaveSucceeded)
      throw new AssertionError(
          "usage: at most %d calls succeeded, and %d are billed"
              .formatted(mayHaveSucceeded, sum(usage, "calls")));
    world.trace.count("usage: messages billed exactly", sends);
  }

  /**
   * Wall clocks that jump across a restart look like an outage. The message counts all the same.
   */
  private boolean isStoredAtUnknownTime(Response response) {
    return world.trace.tally().containsKey("fault: clock jump")
        && world.trace.tally().containsKey(Machine.FULL_STOPS)
        && response.first("Message").startsWith("A message was stored under this deduplication ID");
  }

  private void sendSome(String queue, int left) {
    if (!sdk.isRough) return;
    if (left == 0) {
      calls.add(
          sdk.call(Request.sqs(key, "DeleteQueue", "QueueUrl", queue), Call.Id.UNIQUE, _ -> {}));
      return;
    }
    String id = "b" + ++sends;
    var send =
        Request.sqs(
            key, "SendMessage", "QueueUrl", queue, "MessageBody", id, "MessageDeduplicationId", id);
    unsettled.add(send);
    insist(send, () -> sendSome(queue, left - 1));
  }

  private void insist(Request send, Runnable next) {
    calls.add(
        sdk.call(
            send,
            Call.Id.UNIQUE,
            result -> {
              if (result.isSuccess()) unsettled.remove(send);
              if (sdk.isRough)
                sdk.after(
                    world.dice.between(1, 800),
                    result.isSuccess() ? next : () -> insist(send, next));
            }));
  }

  private static long sum(Response usage, String column) {
    return usage.all(column).stream().mapToLong(Long::parseLong).sum();
  }
}
