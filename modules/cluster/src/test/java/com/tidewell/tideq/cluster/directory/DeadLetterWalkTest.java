package com.tidewell.tideq.cluster.directory;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.cluster.TestCluster;
import java.lang.management.ManagementFactory;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The simulation runs every node on this thread, so what it allocates shows their work. */
class DeadLetterWalkTest {
  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final TestCluster cluster = new TestCluster(1, 3, 1);

  @Test
  void aChangeThatKeepsAQueuesPartsCostsNoMoreForItsSources() {
    cluster.create(1, "plain");
    var rule = new Rules.DeadLetter(cluster.create(1, "dead").parts().getFirst(), 1);
    var settings = SETTINGS.withDeadLetter("dead", rule);
    for (int i = 0; i < 2_000; i++) {
      String name = "source" + i;
      cluster.on(1, node -> node.directory().create(ACCOUNT, name, settings));
    }

    assertThat(bytesForATag("dead")).isLessThan(2 * bytesForATag("plain"));
  }

  /** The least of several, since other work may fall into one. */
  private long bytesForATag(String name) {
    return IntStream.range(0, 20).mapToLong(i -> bytesForATag(name, "v" + i)).min().orElseThrow();
  }

  private long bytesForATag(String name, String value) {
    long before = threads.getCurrentThreadAllocatedBytes();
    cluster.on(
        1,
        node ->
            node.directory()
                .update(ACCOUNT, name, old -> old.with(draft -> draft.tags.put("tag", value))));
    return threads.getCurrentThreadAllocatedBytes() - before;
  }
}
