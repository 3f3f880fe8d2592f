package com.tidewell.tideq.cluster.model;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.queue.support.ViewCaps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** One seed's cluster and model, and a client of that cluster. */
final class Trial {
  final TestCluster cluster;
  final RandomGenerator random;
  final List<ModelQueue> queues = new ArrayList<>();
  final Eras eras;
  private long lastNumber;

  Trial(long seed) {
    cluster = new TestCluster(seed, 3, 2);
    random = cluster.simulation.random();
    eras = new Eras(cluster.simulation, queues);
    if (seed % 4 == 0) return;
    cluster.viewCaps =
        new ViewCaps(
            oneOf(1, 4, 8),
            oneOf(0, 1, 2),
            oneOf(1, 2, 4),
            oneOf(1, 2, 4),
            oneOf(2, 8),
            seed % 3 == 0 ? 8192 : 4,
            oneOf(1, 2, 4),
            oneOf(1, 2));
    cluster.start(1, 2, 3);
    cluster.awaitReady();
  }

  /** How many messages one step sends or holds: often more than any of the caps. */
  int batchSize() {
    return random.nextInt(1, cluster.viewCaps.equals(ViewCaps.DEFAULT) ? 200 : 25);
  }

  int oneOf(int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }

  /** The other queues that can take this one's messages. */
  List<ModelQueue> peersOf(ModelQueue queue) {
    return queues.stream()
        .filter(each -> !each.equals(queue) && each.isFifo() == queue.isFifo())
        .toList();
  }

  long freshNumber() {
    return ++lastNumber;
  }

  DedupKey freshKey() {
    return new DedupKey(freshNumber(), random.nextLong(), 0);
  }

  long nowMillis() {
    return cluster.simulation.nowMillis();
  }

  int anyNode() {
    return oneOf(cluster.running());
  }

  @CanIgnoreReturnValue
  <T> T ask(Function<Backend, CompletableFuture<T>> call) {
    return cluster.on(anyNode(), call);
  }

  Queue route(String name) {
    return ask(node -> node.directory().entry(ACCOUNT, name)).orElseThrow();
  }

  @CanIgnoreReturnValue
  <R extends Reply> R call(Queue route, Part part, Call<R> call) {
    return ask(node -> node.queues().call(route, part, call));
  }

  Map<Job.Place, Reply.Listed> list(Queue route) {
    var all = new LinkedHashMap<Job.Place, Reply.Listed>();
    for (var part : route.parts()) {
      long after = 0;
      do {
        var page = call(route, part, new Call.ListMessages(after, oneOf(7, 1000)));
        for (var listed : page.messages())
          assertThat(all.put(new Job.Place(part, listed.serial()), listed))
              .as("listed twice")
              .isNull();
        after = page.resumeAfter();
      } while (after != 0);
    }
    return all;
  }
}
