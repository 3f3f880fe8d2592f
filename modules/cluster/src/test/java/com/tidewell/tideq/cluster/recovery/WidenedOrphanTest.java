package com.tidewell.tideq.cluster.recovery;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Orphans;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.wide.WideCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WidenedOrphanTest {
  private final TestCluster cluster = new TestCluster(1, 6, 4);

  @Test
  void aResendIsKnownThoughItsOrphanWasWidenedAfterTheSend() {
    var key = new TenantKey("key", Bytes.utf8("sealed"), ACCOUNT, Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(1, node -> node.tenants().create(new Tenant("acme", ACCOUNT), key));
    var sends = IntStream.range(0, 10).mapToObj(i -> cluster.sendOf("order " + i)).toList();
    var widened = new ArrayList<Queue>();
    var loss =
        new LostCatalog(
            cluster,
            via -> {
              var queue = cluster.queueOnEachShard(via).get(LostCatalog.SOUND_SHARD);
              sendAll(via, queue, sends);
              widened.add(
                  cluster.on(
                      via,
                      node ->
                          node.directory().update(ACCOUNT, queue.name(), old -> old.withWidth(4))));
            });
    loss.acceptTheLosses();
    String id = Orphans.Orphan.idOf(widened.getFirst().parts().getFirst());

    Queue restored =
        cluster.on(4, node -> node.admin().orphans().restore(id, null, null, _ -> SETTINGS));
    sendAll(4, restored, sends);

    assertThat(restored.parts()).hasSizeGreaterThan(1);
    assertThat(cluster.on(4, node -> WideCalls.count(node.queues(), restored)).visible())
        .isEqualTo(10);
  }

  private void sendAll(int via, Queue queue, List<Call.Send> sends) {
    for (var send : sends) {
      var part = queue.partFor(send.messages().getFirst().key());
      cluster.on(
          via,
          node -> WideCalls.send(node.queues(), queue, part, send.messages()).thenApply(_ -> true));
    }
  }
}
