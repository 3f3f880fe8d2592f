package com.tidewell.tideq.cluster.queues;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Reply.Verdict;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.queue.store.Spaces;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Release 0.3.0 stops at a lease whose first byte has a flag of version 8. */
class LeaseFormsTest {
  private final TestCluster cluster = TestCluster.onVersion(ClusterVersion.V7, 1, 3, 1);

  @Test
  void beforeFinalizingARefusalWritesAPlainLease() {
    var queue = cluster.create(1, "jobs");
    long subject = queue.parts().getFirst().subject();
    cluster.send(1, queue, "job");
    var receive = new Call.Receive(1, 0, 0, 8, false);
    var job = cluster.finish(cluster.call(1, queue, receive)).messages().getFirst();
    cluster.simulation.runFor(2_000);

    var tooLong = new Call.Change(new Receipt(job.sequence(), job.claim()), 43_200);
    var reply = cluster.finish(cluster.call(1, queue, new Call.ChangeVisibility(List.of(tooLong))));

    assertThat(reply.verdicts()).containsExactly(Verdict.PAST_LIMIT);
    assertThat(firstByteOfRecord(subject, job.sequence())).isZero();
  }

  private int firstByteOfRecord(long subject, long sequence) {
    cluster.simulation.runFor(2_000);
    var state = cluster.node(1).shards().getFirst().state();
    var record = new Decoder();
    assertThat(state.read(Spaces.messages(subject), sequence, record)).isPositive();
    return record.u8();
  }
}
