package com.tidewell.tideq.cluster.queues;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker whose heartbeats cannot commit keeps its message. */
class StalledLeaseTest {
  private final TestCluster cluster = new TestCluster(1, 3, 1);

  /** The disks are counted from the leader's. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 2", "0, 2"})
  void aLeaseDoesNotRunOutWhileAMajorityOfDisksIsStalled(int firstDisk, int lastDisk) {
    var queue = cluster.create(1, "jobs");
    cluster.send(1, queue, "job");
    var receive = new Call.Receive(1, 20, 0, 7, false);
    var job = cluster.finish(cluster.call(1, queue, receive)).messages().getFirst();
    var change = new Call.Change(new Receipt(job.sequence(), job.claim()), 20);
    int leader = cluster.leader(0);
    for (int disk = firstDisk; disk <= lastDisk; disk++)
      cluster.disk((leader - 1 + disk) % 3 + 1).stall(40_000);

    var _ = cluster.call(1, queue, new Call.ChangeVisibility(List.of(change)));
    cluster.simulation.runFor(42_000);

    assertThat(cluster.drain(1, queue)).isEmpty();
    cluster.simulation.runFor(20_000);
    assertThat(cluster.drain(1, queue)).containsExactly("job");
  }
}
