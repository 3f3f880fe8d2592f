package com.tidewell.tideq.cluster;

import static com.tidewell.tideq.cluster.LostCatalog.STRANGER;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.base.ClusterVersion;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The survivor's last writes took revisions that the lost majority gave to others. */
class TailOfTheCatalogTest {
  @Test
  void unansweredCreationsGetSubjectsOfTheirOwn() {
    var loss = new LostCatalog(new TestCluster(1, 6, 2));

    loss.acceptTheLosses();

    assertThat(strangersQueues(loss)).hasSameSizeAs(loss.unanswered);
    assertThatTheStrangerGetsOnlyItsOwn(loss);
  }

  @Test
  void lossIsAcceptedStraightAfterAFinalizeThatHadNoCatalog() {
    var loss = new LostCatalog(TestCluster.unfinalized(1, 6, 2));
    assertThatThrownBy(loss::acceptTheLosses).hasMessageContaining(ClusterVersion.REMEDY);

    loss.cluster.finalizeUpgrade();
    loss.acceptTheLosses();

    assertThat(loss.cluster.lookUp(5, "first").name()).isEqualTo("first");
    assertThatTheStrangerGetsOnlyItsOwn(loss);
  }

  private static List<Queue> strangersQueues(LostCatalog loss) {
    return loss.cluster.on(4, node -> node.directory().list(STRANGER, "", "", 100));
  }

  private static void assertThatTheStrangerGetsOnlyItsOwn(LostCatalog loss) {
    var cluster = loss.cluster;
    long newestLost = loss.forgotten.getLast().version();
    for (String name : loss.unanswered) {
      Queue queue = cluster.on(4, node -> node.directory().create(STRANGER, name, SETTINGS));
      cluster.send(4, queue, "own");
      assertThat(cluster.drain(4, queue)).containsExactly("own");
      assertThat(queue.parts().getFirst().subject()).isGreaterThan(newestLost);
    }
  }
}
