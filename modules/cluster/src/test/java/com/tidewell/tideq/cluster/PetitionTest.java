package com.tidewell.tideq.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.simkit.SimProcess;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Five nodes have the catalog on 1, 2 and 3, and shard 1 on 1, 4 and 5. Node 5 cannot read. */
class PetitionTest {
  private static final int SHARDS = 2;

  private final TestCluster cluster = new TestCluster(71, 5, SHARDS);

  @BeforeEach
  void stopNodeFive() {
    cluster.simulation.runFor(3_000);
    cluster.kill(5);
    cluster.simulation.runFor(3_000);
  }

  @Test
  void itMayGiveUpItsDataWhileItsShardsHaveAMajorityWithoutIt() {
    cluster.kill(2);
    cluster.simulation.runFor(3_000);

    assertThat(cluster.finish(ask(5))).isEmpty();
  }

  @Test
  void twoNodesOfOneShardThatAskTogetherBothKeepTheirs() {
    cluster.kill(4);

    var answers = List.of(ask(4), ask(5));

    for (var answer : answers) assertThat(cluster.finish(answer)).isNotEmpty();
  }

  @Test
  void soDoesOneWhosePeerHasLostItsDisk() {
    cluster.wipe(4);
    cluster.start(4);
    cluster.simulation.runFor(3_000);

    assertThat(cluster.finish(ask(5))).contains("The stream of shard 1 has no leader.");
  }

  @Test
  void andOneThatCannotLearnWhichShardsItHas() {
    cluster.kill(2, 3);
    cluster.simulation.runFor(3_000);

    assertThat(cluster.finish(ask(5))).containsExactly("No node has answered for the catalog.");
  }

  @Test
  void andOneThatTheCatalogDoesNotKnow() {
    assertThat(cluster.finish(ask(6))).isNotEmpty();
  }

  @Test
  void aDiskThatReadsAgainCountsAsIfItsNodeHadNeverAsked() {
    var queue = cluster.queueOnEachShard(1).get(1);
    cluster.sendFirstAttempt(2, queue, "job");
    assertThat(cluster.finish(ask(5))).isEmpty();
    cluster.simulation.runFor(3_000);
    cluster.kill(4);

    cluster.start(5);

    assertThat(cluster.drain(2, queue)).containsExactly("job");
  }

  private CompletableFuture<List<String>> ask(int node) {
    var process = new SimProcess(cluster.simulation);
    Loop loop = process.newLoop();
    var petition = new Petition(node, cluster.founders, List.of(), SHARDS, 0);
    var answer = new CompletableFuture<List<String>>();
    loop.execute(() ->
        petition.ask(
            loop,
            greeter -> cluster.network.join(node, process, greeter).peers(List.of(loop)),
            obstacles -> {
              process.kill();
              answer.complete(obstacles);
            }));
    return answer;
  }
}
