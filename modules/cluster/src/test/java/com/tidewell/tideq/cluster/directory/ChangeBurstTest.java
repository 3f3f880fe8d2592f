package com.tidewell.tideq.cluster.directory;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many small calls at one moment, each of which makes copies of large entries, or of many. */
class ChangeBurstTest {
  private final TestCluster cluster = new TestCluster(1, 3, 1);
  private int copiesMade;

  @Test
  void changesOfOneQueueAreMadeOneAfterAnother() {
    cluster.create(1, "jobs");

    var calls = burst(100, (node, _) -> tag(node, ACCOUNT, "jobs"));
    calls.forEach(cluster::finish);

    assertThat(copiesMade).isEqualTo(100);
  }

  @Test
  void fewLargeEntriesOfOneAccountAreChangedAtATimeAndOthersDoNotWait() {
    var large = SETTINGS.with(draft -> draft.tags.put("large", "x".repeat(20_000)));
    IntStream.range(0, 50)
        .forEach(i -> cluster.on(1, node -> node.directory().create(ACCOUNT, "q" + i, large)));
    cluster.on(1, node -> node.directory().create(ACCOUNT + 1, "jobs", SETTINGS));

    var calls =
        burst(
            51, (node, i) -> i < 50 ? tag(node, ACCOUNT, "q" + i) : tag(node, ACCOUNT + 1, "jobs"));
    cluster.simulation.runUntil(() -> calls.stream().anyMatch(CompletableFuture::isDone));
    assertThat(copiesMade).isLessThan(20);
    cluster.finish(calls.getLast());
    assertThat(calls.get(49)).isNotDone();
    calls.forEach(cluster::finish);
  }

  @Test
  void workersThatCreateADeadLetterQueueAgainMendEachSourceOnce() {
    var rule = new Rules.DeadLetter(cluster.create(1, "dead").parts().getFirst(), 1);
    burst(
            200,
            (node, i) ->
                node.directory().create(ACCOUNT, "q" + i, SETTINGS.withDeadLetter("dead", rule)))
        .forEach(cluster::finish);

    assertThat(messagesToCreateAgain(20)).isLessThan(2 * messagesToCreateAgain(1));
  }

  private int messagesToCreateAgain(int workers) {
    cluster.on(1, node -> node.directory().delete(ACCOUNT, "dead"));
    cluster.messages.clear();
    var calls = burst(workers, (node, _) -> node.directory().create(ACCOUNT, "dead", SETTINGS));
    calls.forEach(cluster::finish);
    var rule = cluster.lookUp(1, "q199").settings().rules().deadLetter();
    assertThat(rule.target()).isEqualTo(calls.getFirst().join().parts().getFirst());
    return cluster.messages.size();
  }

  private CompletableFuture<Queue> tag(Backend node, long account, String name) {
    return node.directory()
        .update(account, name, old -> old.with(draft -> draft.tags.put("last", "" + copiesMade++)));
  }

  /** Through a gateway that does not lead the catalog. */
  private List<CompletableFuture<Queue>> burst(
      int count, BiFunction<Backend, Integer, CompletableFuture<Queue>> call) {
    int gateway = cluster.leader(Admin.CATALOG) % 3 + 1;
    return cluster.on(
        gateway,
        node ->
            CompletableFuture.completedFuture(
                IntStream.range(0, count).mapToObj(i -> call.apply(node, i)).toList()));
  }
}
