package com.tidewell.tideq.simulator.world;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.Network;
import com.tidewell.tideq.cluster.Node;
import com.tidewell.tideq.cluster.hosting.LocalShard;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.simkit.SimNetwork;
import com.tidewell.tideq.simkit.SimProcess;
import com.tidewell.tideq.storage.NodeStorage;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One run of a node's program, from its start to its death. */
public final class Boot {
  private final int id;
  private final SimProcess process;
  private final NodeStorage storage;
  private @Nullable Node node;

  Boot(
      int id,
      SimProcess process,
      NodeStorage storage,
      Shape shape,
      SimNetwork network,
      @Nullable SimStore store) {
    this.id = id;
    this.process = process;
    this.storage = storage;
    var loops = IntStream.range(0, shape.loops()).mapToObj(_ -> process.newLoop()).toList();
    loops.getFirst().execute(() -> start(shape, network, loops, store));
  }

  public int id() {
    return id;
  }

  public SimProcess process() {
    return process;
  }

  public NodeStorage storage() {
    return storage;
  }

  /** Whether it takes connections, which a paused process does too. */
  public boolean isListening() {
    return process.isAlive() && node != null;
  }

  public Node node() {
    return Invariant.present(node, "the started node");
  }

  /** By group, in order. */
  public Map<Integer, Replica<?>> replicas() {
    return isListening() ? node().replicas() : Map.of();
  }

  /** Works on a replica, if there is one, on the loop that owns it. */
  public void withReplica(int group, Consumer<Replica<?>> work) {
    if (!isListening()) return;
    var loop =
        node().shards().stream()
            .filter(shard -> shard.shard() == Groups.shardOf(group))
            .map(LocalShard::loop)
            .findFirst()
            .orElse(node().backend(0).loop());
    loop.execute(() -> {
      var replica = replicas().get(group);
      if (replica != null) work.accept(replica);
    });
  }

  private void start(Shape shape, SimNetwork network, List<Loop> loops, @Nullable SimStore store) {
    Network links =
        own -> {
          var lanes = network.join(id, process, own).peers(loops);
          return store == null
              ? lanes
              : lane -> store.delayingOrders(lanes.apply(lane), loops.get(lane));
        };
    var backup = store == null ? null : store.newBackup(id, loops.getFirst());
    var started =
        Node.start(
            shape.spec(id),
            shape.raft(),
            storage,
            loops,
            own -> (backup == null ? links : backup.over(links)).join(own));
    node = started;
    if (backup != null) loops.getFirst().execute(() -> backup.start(started));
  }
}
