package com.tidewell.tideq.cluster.model;

import com.tidewell.tideq.cluster.TestCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A cluster takes random steps that mix the features, beside a plain model. Every receive is judged
 * by the model, and so are all counts, listings and metrics after each step.
 */
class QueueModelTest {
  private static final int STEPS = 120;

  private record Step(String name, Consumer<ModelQueue> action) {}

  private final List<Step> steps = new ArrayList<>();
  private final List<String> taken = new ArrayList<>();
  private Trial trial;

  static LongStream seeds() {
    long first = Long.getLong("firstSeed", 1);
    return LongStream.range(first, first + Long.getLong("seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @Execution(ExecutionMode.CONCURRENT)
  void everyAnswerIsTheModels(long seed) {
    trial = new Trial(seed);
    try {
      createQueues();
      offerSteps();
      takeSteps();
      drainOnOtherViews();
    } catch (AssertionError | RuntimeException failure) {
      var last = taken.subList(Math.max(0, taken.size() - 8), taken.size());
      throw new AssertionError(
          "seed %d, step %d, after %s, with %s: %s"
              .formatted(seed, taken.size(), last, trial.cluster.viewCaps, failure),
          failure);
    }
  }

  private void createQueues() {
    var owner = new OwnerSteps(trial);
    var dead = new ModelQueue("dead", ModelQueue.Kind.STANDARD, null);
    var fair = new ModelQueue("fair", ModelQueue.Kind.FAIR, dead);
    owner.createWithTopic(
        dead,
        fair,
        new ModelQueue("plain", ModelQueue.Kind.STANDARD, trial.oneIn(3) ? fair : dead));
    var deadFifo = new ModelQueue("dead.fifo", ModelQueue.Kind.FIFO, null);
    owner.createWithTopic(deadFifo, new ModelQueue("jobs.fifo", ModelQueue.Kind.FIFO, deadFifo));
  }

  private void offerSteps() {
    var owner = new OwnerSteps(trial);
    var deleted = owner.createAndDelete();
    var senders = new SenderSteps(trial);
    var workers = new WorkerSteps(trial);
    var tasks = new MoveTaskSteps(trial, deleted);
    var faults = new FaultSteps(trial);
    offer(10, "send", senders::send);
    offer(2, "publish", senders::publish);
    offer(5, "receive some", workers::receiveSome);
    offer(4, "receive all", workers::receiveAll);
    offer(2, "exhaust", workers::exhaust);
    offer(4, "use receipts", workers::useReceipts);
    offer(4, "remove by ID", new ByIdSteps(trial, deleted.parts().getFirst())::removeSome);
    offer(4, "move task", tasks::run);
    offer(3, "failing task", tasks::fail);
    offer(1, "purge", owner::purge);
    offer(1, "create again", owner::createAgain);
    offer(1, "widen", owner::widen);
    offer(
        2,
        "fail over",
        _ -> faults.onAFollower(trial.oneOf(0, 1), new Comparison(trial)::checkAll));
    offer(2, "restart", _ -> faults.restartAll());
    offer(1, "wait", _ -> trial.eras.awaitNext());
  }

  /** A seed triples some steps' weights, so that seeds differ in kind. */
  private void offer(int weight, String name, Consumer<ModelQueue> action) {
    steps.addAll(Collections.nCopies(weight * trial.oneOf(1, 1, 3), new Step(name, action)));
  }

  /** It stays with a queue for a while, since most bugs need several steps in one. */
  private void takeSteps() {
    var queue = trial.oneOf(trial.queues);
    while (taken.size() < STEPS) {
      if (trial.oneIn(8)) queue = trial.oneOf(trial.queues);
      take(trial.oneOf(steps), queue);
    }
  }

  private void drainOnOtherViews() {
    var faults = new FaultSteps(trial);
    var workers = new WorkerSteps(trial);
    for (var queue : trial.queues.reversed()) {
      if (trial.oneIn(2)) {
        take(new Step("restart", _ -> faults.restartAll()), queue);
        take(new Step("drain", workers::drain), queue);
      } else {
        int shard = TestCluster.shardOf(trial.route(queue.name));
        take(
            new Step(
                "drain on a follower", _ -> faults.onAFollower(shard, () -> workers.drain(queue))),
            queue);
      }
    }
  }

  private void take(Step step, ModelQueue queue) {
    if (!trial.eras.hasRoomForAStep()) {
      taken.add("wait");
      trial.eras.awaitNext();
    }
    taken.add(step.name + " " + queue);
    step.action.accept(queue);
    new MoveTracker(trial).follow(queue);
    new Comparison(trial).checkAll();
  }
}
