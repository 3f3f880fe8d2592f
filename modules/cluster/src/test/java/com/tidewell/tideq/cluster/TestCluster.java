package com.tidewell.tideq.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.api.Matcher;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Greeter;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.placement.Cells;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.placement.Weighing;
import com.tidewell.tideq.queue.support.ViewCaps;
import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.simkit.SimDisk;
import com.tidewell.tideq.simkit.SimNetwork;
import com.tidewell.tideq.simkit.SimProcess;
import com.tidewell.tideq.simkit.Simulation;
import com.tidewell.tideq.simkit.TappedPeers;
import com.tidewell.tideq.storage.Migration;
import com.tidewell.tideq.storage.NodeStorage;
import com.tidewell.tideq.storage.StorageSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Whole nodes of two loops each, on simulated disks and a simulated network. */
public final class TestCluster {
  public static final long ACCOUNT = 7;
  public static final long REPLACE_AFTER_MILLIS = 30_000;

  /** As by default, but for the little traffic and data that a test can afford. */
  static final Weighing WEIGHING = new Weighing(4_000, 200, 2, 64 << 10);

  public static final QueueSettings SETTINGS = settings(30);

  private static final class Machine {
    final SimDisk disk;
    SimProcess process;
    NodeStorage storage;
    Node node;
    Greeter greeter;

    Machine(SimDisk disk) {
      this.disk = disk;
    }
  }

  /** How long the second loop of a node that starts is busy, while its home loop answers. */
  public long replayMillis;

  /** Of the nodes that start from now on. */
  public long memoryBytes = 64 << 20;

  /** Likewise. */
  public ViewCaps viewCaps = ViewCaps.DEFAULT;

  /** Likewise. */
  public RaftSettings raftSettings = RaftSettings.defaults();

  /** Likewise. */
  public long replaceAfterMillis = REPLACE_AFTER_MILLIS;

  /** Whether a node can answer one whose address it lacks, as over that one's own connection. */
  public boolean sharesConnections;

  /** By node, for those that start from now on. */
  public IntFunction<Matcher> matchers = _ -> Matcher.RAW;

  public final Simulation simulation;
  public final SimNetwork network;
  public final HeldOrders orders = new HeldOrders();

  /** How many messages each node has sent to each other. */
  public final Multiset<List<Integer>> messages = HashMultiset.create();

  private final Set<List<Integer>> starved = new HashSet<>();
  private final Set<Integer> silentPorts = new HashSet<>();
  private final int shards;
  private final int cellSize;
  private final int foundingVersion;
  private final StorageSettings storageSettings;
  public List<Founder> founders;
  private final Map<Integer, Machine> machines = new TreeMap<>();
  private final Map<Integer, Long> wallOffsets = new TreeMap<>();

  public TestCluster(long seed, int nodes, int shards) {
    this(seed, shards, IntStream.rangeClosed(1, nodes).mapToObj(id -> founder(id, "")).toList());
  }

  public TestCluster(long seed, int shards, List<Founder> founders) {
    this(seed, shards, Cells.UNBOUNDED, founders);
  }

  public TestCluster(long seed, int shards, int cellSize, List<Founder> founders) {
    this(seed, shards, cellSize, founders, ClusterVersion.CURRENT, StorageSettings.tiny());
  }

  public TestCluster(long seed, int shards, List<Founder> founders, StorageSettings storage) {
    this(seed, shards, Cells.UNBOUNDED, founders, ClusterVersion.CURRENT, storage);
  }

  /** As if every node had been upgraded from the last release, and none finalized. */
  public static TestCluster unfinalized(long seed, int nodes, int shards) {
    return onVersion(ClusterVersion.V9, seed, nodes, shards);
  }

  public static TestCluster onVersion(int version, long seed, int nodes, int shards) {
    var founders = IntStream.rangeClosed(1, nodes).mapToObj(id -> founder(id, "")).toList();
    return new TestCluster(
        seed, shards, Cells.UNBOUNDED, founders, version, StorageSettings.tiny());
  }

  /** Migrates the disks that the founders had at that time of another simulation, and starts. */
  public TestCluster(long seed, int shards, long stoppedMillis, List<SimDisk.Image> disks) {
    storageSettings = StorageSettings.tiny();
    foundingVersion = ClusterVersion.NONE;
    this.shards = shards;
    cellSize = Cells.UNBOUNDED;
    founders = IntStream.rangeClosed(1, disks.size()).mapToObj(id -> founder(id, "")).toList();
    simulation = new Simulation(seed);
    network = new SimNetwork(simulation);
    simulation.runFor(stoppedMillis);
    for (var founder : founders) {
      machines.put(founder.id(), new Machine(new SimDisk(simulation)));
      disk(founder.id()).rollBack(disks.get(founder.id() - 1));
      var command = new SimProcess(simulation);
      var _ = Migration.run(disk(founder.id()).mount(command));
      command.kill();
    }
    start(founders.stream().mapToInt(Founder::id).toArray());
  }

  private TestCluster(
      long seed,
      int shards,
      int cellSize,
      List<Founder> founders,
      int version,
      StorageSettings storage) {
    storageSettings = storage;
    foundingVersion = version;
    this.shards = shards;
    this.cellSize = cellSize;
    this.founders = founders;
    simulation = new Simulation(seed);
    network = new SimNetwork(simulation);
    founders.forEach(founder -> boot(founder.id(), true));
    awaitReady();
  }

  public static Founder founder(int id, String zone) {
    return new Founder(id, "peer" + id, "http://node" + id, zone, "");
  }

  public static QueueSettings settings(int visibilitySeconds) {
    return QueueSettings.plain(
        new Rules(false, 345_600, 120_000, null), visibilitySeconds, 1 << 20);
  }

  public Node node(int id) {
    return machines.get(id).node;
  }

  public NodeStorage storage(int id) {
    return machines.get(id).storage;
  }

  public Greeter greeter(int id) {
    return machines.get(id).greeter;
  }

  public SimProcess process(int id) {
    return machines.get(id).process;
  }

  public List<Integer> running() {
    return machines.keySet().stream().filter(id -> process(id).isRunning()).toList();
  }

  public boolean isSlow(int id) {
    return node(id) != null && node(id).backend(0).admin().isSlow();
  }

  public void awaitReady() {
    eventually(
        60_000,
        () ->
            running().stream()
                .allMatch(id -> node(id) != null && node(id).backend(0).admin().isReady()));
  }

  /** Returns once every running node has the current version. */
  public void finalizeUpgrade() {
    var down =
        Set.copyOf(machines.keySet().stream().filter(id -> !process(id).isRunning()).toList());
    on(running().getFirst(), node -> node.admin().finalizeUpgrade(down));
    eventually(
        10_000,
        () ->
            running().stream()
                .allMatch(id -> node(id).backend(0).version().atLeast(ClusterVersion.CURRENT)));
  }

  public void kill(int... ids) {
    for (int id : ids) process(id).kill();
  }

  public void cutPower(int id) {
    machines.get(id).disk.cutPower();
  }

  public SimDisk disk(int id) {
    return machines.get(id).disk;
  }

  public void wipe(int id) {
    kill(id);
    machines.get(id).disk.wipe();
  }

  /** Registers a node through node {@code via}, and starts it. */
  public void join(int via, int id, String zone) {
    on(via, node -> node.admin().addNode(founder(id, zone).asMember()));
    startJoined(id);
  }

  /** Gives a node that has been added its first start. */
  public void startJoined(int id) {
    boot(id, true);
    simulation.runUntil(() -> node(id) != null);
  }

  /** Adds a node that only takes calls. */
  public void joinWithNoReplica(int id) {
    join(1, id, "");
    on(1, node -> node.admin().setDraining(id, true));
    eventually(30_000, () -> node(id).replicas().isEmpty());
    awaitReady();
  }

  /** Unlike a jump of a process's clock, this outlasts the node's restarts. */
  public void setWallClockBy(int id, long millis) {
    wallOffsets.merge(id, millis, Long::sum);
    process(id).jumpWallClock(millis);
  }

  public void start(int... ids) {
    for (int id : ids) boot(id, false);
    simulation.runUntil(() -> Arrays.stream(ids).allMatch(id -> node(id) != null));
  }

  private void boot(int id, boolean format) {
    var machine = machines.computeIfAbsent(id, _ -> new Machine(new SimDisk(simulation)));
    if (machine.process != null) machine.process.kill();
    var process = new SimProcess(simulation, wallOffsets.getOrDefault(id, 0L));
    machine.process = process;
    machine.node = null;
    var disk = machine.disk.mount(process);
    if (format)
      NodeStorage.format(
          disk,
          founders.stream().anyMatch(each -> each.id() == id)
              ? foundingVersion
              : ClusterVersion.NONE);
    var storage = NodeStorage.open(disk, storageSettings);
    machine.storage = storage;
    var loops =
        List.<Loop>of(
            process.newLoop(),
            replayMillis == 0 ? process.newLoop() : process.newBusyLoop(replayMillis));
    var spec =
        new NodeSpec(
            id,
            shards,
            cellSize,
            founders,
            List.of(),
            _ -> false,
            () -> id,
            memoryBytes,
            replaceAfterMillis,
            WEIGHING,
            viewCaps,
            /* expiresMessages= */ true,
            () -> matchers.apply(id),
            (_, queue) -> !queue.settings().documents().containsKey("Policy"));
    Network dialled =
        greeter -> {
          machine.greeter = greeter;
          var peers = network.join(id, process, greeter).peers(loops);
          return lane ->
              new TappedPeers(orders.around(peers.apply(lane), loops.getFirst()), tap(machine, id));
        };
    loops
        .getFirst()
        .execute(() -> machine.node = Node.start(spec, raftSettings, storage, loops, dialled));
  }

  /** That replica hears its leader and votes, but gets no entries, as while it takes a snapshot. */
  public void starve(int id, int group) {
    starvePort(id, Ports.raft(group));
  }

  /** None of that group's messages arrive, so it has no leader. */
  public void silence(int group) {
    silentPorts.add(Ports.raft(group));
  }

  public void feedAll() {
    silentPorts.clear();
    starved.clear();
  }

  public void starvePort(int id, int port) {
    starved.add(List.of(id, port));
  }

  /** Whether that node hears requests for the shard's bodies, and answers to its own. */
  public void setBodyTraffic(int id, int shard, boolean passes) {
    var key = List.of(id, Ports.bodies(Groups.stream(shard)));
    if (passes) starved.remove(key);
    else starved.add(key);
  }

  private TappedPeers.Tap tap(Machine machine, int id) {
    return new TappedPeers.Tap() {
      @Override
      public boolean letsPass(int to, Encodable message) {
        return to == id || dial(machine, id, to);
      }

      @Override
      public boolean carries(int port) {
        return !silentPorts.contains(port);
      }

      @Override
      public boolean carriesBulk(int to, int port) {
        return !starved.contains(List.of(to, port));
      }
    };
  }

  /** As on a real network, a node can send only to those whose address it knows. */
  private boolean dial(Machine machine, int from, int to) {
    boolean hasWayBack = sharesConnections && messages.contains(List.of(to, from));
    if (machine.node.peerAddress(to) == null && !hasWayBack) return false;
    messages.add(List.of(from, to));
    return true;
  }

  /** Begins a call on the node's second loop, so that it has to cross to the home loop. */
  public <T> CompletableFuture<T> begin(int id, Function<Backend, CompletableFuture<T>> call) {
    var backend = node(id).backend(1);
    return simulation.await(
        started -> backend.loop().execute(() -> started.accept(call.apply(backend))));
  }

  @CanIgnoreReturnValue
  public <T> T finish(CompletableFuture<T> future) {
    simulation.runUntil(future::isDone);
    return future.join();
  }

  @CanIgnoreReturnValue
  public <T> T on(int id, Function<Backend, CompletableFuture<T>> call) {
    return finish(begin(id, call));
  }

  public <T> Refusal refusal(int id, Function<Backend, CompletableFuture<T>> call) {
    return refusal(begin(id, call));
  }

  public Refusal refusal(CompletableFuture<?> future) {
    simulation.runUntil(future::isDone);
    return ((RefusedException) future.exceptionNow()).refusal();
  }

  @CanIgnoreReturnValue
  public Queue create(int id, String name) {
    return on(id, backend -> backend.directory().create(ACCOUNT, name, SETTINGS));
  }

  /** One queue on each shard, in the shards' order. */
  public List<Queue> queueOnEachShard(int id) {
    var byShard = new TreeMap<Integer, Queue>();
    for (int i = 0; byShard.size() < shards; i++) {
      var queue = create(id, "queue-" + i);
      byShard.putIfAbsent(shardOf(queue), queue);
    }
    return List.copyOf(byShard.values());
  }

  public Queue lookUp(int id, String name) {
    return on(id, backend -> backend.directory().queue(ACCOUNT, name));
  }

  public <R extends Reply> CompletableFuture<R> call(int id, Queue queue, Call<R> call) {
    return begin(id, backend -> backend.queues().call(queue, queue.parts().getFirst(), call));
  }

  public Call.Send sendOf(String body) {
    var key = new DedupKey(simulation.random().nextLong(), simulation.random().nextLong(), 0);
    return new Call.Send(List.of(new Call.Outgoing(key, 0, 0, Bytes.utf8(body))));
  }

  /** As an SDK sends it, with no dedup ID. */
  public Call.Send firstAttemptAt(int id, String body) {
    long attempt = AttemptTag.first(node(id).backend(0).loop().wallMillis() / 1000 + 1);
    var key = new DedupKey(simulation.random().nextLong(), simulation.random().nextLong(), attempt);
    return new Call.Send(List.of(new Call.Outgoing(key, 0, 0, Bytes.utf8(body))));
  }

  @CanIgnoreReturnValue
  public long send(int id, Queue queue, String body) {
    return finish(call(id, queue, sendOf(body))).sequences().getFirst();
  }

  /** For a queue that has just been through a loss, and takes nothing that may be a resend. */
  public void sendFirstAttempt(int id, Queue queue, String body) {
    finish(call(id, queue, firstAttemptAt(id, body)));
  }

  public CompletableFuture<Reply.Messages> poll(int id, Queue queue, int waitMillis) {
    return call(
        id,
        queue,
        new Call.Receive(10, 600, waitMillis, simulation.random().nextLong() | 1, false));
  }

  /** Receives until the queue gives no more. */
  public List<String> drain(int id, Queue queue) {
    var all = new ArrayList<String>();
    while (all.addAll(bodies(finish(poll(id, queue, 0))))) {}
    return all;
  }

  public static List<String> bodies(Reply.Messages reply) {
    return reply.messages().stream().map(message -> message.payload().asUtf8()).toList();
  }

  public static int shardOf(Queue queue) {
    return queue.parts().getFirst().shard();
  }

  public ClusterStatus status(int id) {
    return on(id, backend -> backend.admin().status());
  }

  /** The running nodes that hold a replica of the shard, or of the catalog. */
  public List<Integer> hosts(int shard) {
    return running().stream()
        .filter(id -> node(id).replicas().containsKey(Groups.state(shard)))
        .toList();
  }

  public int leader(int shard) {
    simulation.runUntil(() -> !leaders(Groups.state(shard)).isEmpty());
    return leaders(Groups.state(shard)).getFirst();
  }

  public List<Integer> leaders(int group) {
    return running().stream()
        .filter(id -> {
          var replica = node(id).replicas().get(group);
          return replica != null && replica.isLeader();
        })
        .toList();
  }

  /** Has the shard's leader hand both of its groups over. */
  public void passLead(int shard, int to) {
    var node = node(leader(shard));
    for (int group : List.of(Groups.stream(shard), Groups.state(shard))) {
      node.backend(0).loop().execute(() -> node.replicas().get(group).transferLeadership(to));
      eventually(1_000, () -> leaders(group).equals(List.of(to)));
    }
  }

  /** Looks now and then, for conditions that are too costly to test after every event. */
  public void eventually(long limitMillis, BooleanSupplier condition) {
    eventually(limitMillis, 100, condition);
  }

  public void eventually(long limitMillis, long stepMillis, BooleanSupplier condition) {
    long deadline = simulation.nowMillis() + limitMillis;
    while (!condition.getAsBoolean()) {
      assertThat(simulation.nowMillis())
          .as("seed %d: time taken", simulation.seed())
          .isLessThan(deadline);
      simulation.runFor(stepMillis);
    }
  }
}
