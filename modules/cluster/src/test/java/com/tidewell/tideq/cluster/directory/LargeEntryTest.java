package com.tidewell.tideq.cluster.directory;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LargeEntryTest {
  private final TestCluster cluster = new TestCluster(1, 3, 1);

  @Test
  void anEntryGrowsToTheLimitAndNoFurther() {
    cluster.create(1, "jobs");

    cluster.finish(resize(QueueSettings.MAX_STORED_BYTES - 100));

    assertRejected(resize(QueueSettings.MAX_STORED_BYTES));
  }

  @Test
  void oneAsLargeAsAnyOfTheLastReleaseCanShrinkAndBeDeleted() {
    cluster.memoryBytes = 2L << 30;
    cluster.kill(1, 2, 3);
    cluster.start(1, 2, 3);
    cluster.awaitReady();
    cluster.simulation.runFor(10_000);
    int bytes = 15 << 20;
    cluster.on(1, node -> node.directory().create(ACCOUNT, "jobs", ofSize(bytes)));

    assertRejected(resize(bytes + 1));
    cluster.finish(resize(bytes - 1));
    cluster.on(2, node -> node.directory().delete(ACCOUNT, "jobs"));

    assertThat(cluster.refusal(2, node -> node.directory().queue(ACCOUNT, "jobs")))
        .isEqualTo(Refusal.NO_SUCH_QUEUE);
  }

  @Test
  void itsVersionsShareTheDocumentsThatHaveNotChanged() {
    cluster.on(1, node -> node.directory().create(ACCOUNT, "jobs", ofSize(100)));
    String before = cluster.lookUp(1, "jobs").settings().documents().get("Ballast");

    cluster.on(
        1,
        node ->
            node.directory()
                .update(ACCOUNT, "jobs", old -> old.with(draft -> draft.waitSeconds = 9)));

    assertThat(cluster.lookUp(1, "jobs").settings().documents().get("Ballast")).isSameAs(before);
  }

  private void assertRejected(CompletableFuture<Queue> change) {
    Throwable failure = cluster.finish(change.handle((_, thrown) -> thrown));
    assertThat(failure).hasMessageContaining("2097152 bytes");
  }

  private CompletableFuture<Queue> resize(int bytes) {
    return cluster.begin(2, node -> node.directory().update(ACCOUNT, "jobs", _ -> ofSize(bytes)));
  }

  private static QueueSettings ofSize(int bytes) {
    return SETTINGS.with(draft -> draft.documents.put("Ballast", "x".repeat(bytes)));
  }
}
