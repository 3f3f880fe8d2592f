package com.tidewell.tideq.raft;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Greeter;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.raft.recovery.Doubts;
import com.tidewell.tideq.simkit.SimDisk;
import com.tidewell.tideq.simkit.SimNetwork;
import com.tidewell.tideq.simkit.SimProcess;
import com.tidewell.tideq.simkit.Simulation;
import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.NodeStorage;
import com.tidewell.tideq.storage.StorageSettings;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Nodes 1 to n with the real storage and Raft core, on simulated disks and a simulated network.
 *
 * @param <T> what the test builds on a node at each boot, such as a store
 */
public final class SimulatedNodes<T> {
  /** One run of a node. All that is built on it shares one loop. */
  public interface Node {
    int id();

    Loop loop();

    Peers peers();

    /** Hosts a group whose founders are all the nodes. */
    GroupHost host(int group);

    GroupHost host(int group, List<Integer> founders);

    /** Hosts a group that reaches the network through a wrapper of {@link #peers}. */
    GroupHost host(int group, List<Integer> founders, Peers wrapper);
  }

  /** A node's disk as it was at one moment. */
  public record Image(SimDisk.Image disk) {}

  private final Simulation simulation;
  private final SimNetwork network;
  private final List<Integer> ids;
  private final RaftSettings settings;
  private final StorageSettings storageSettings;
  private final Function<Node, T> build;
  private final Map<Integer, SimDisk> disks = new TreeMap<>();
  private final Map<Integer, Boot> boots = new TreeMap<>();
  private final Set<Integer> isolated = new TreeSet<>();

  /** Formats and boots all nodes. */
  public SimulatedNodes(long seed, int count, Function<Node, T> build) {
    this(seed, count, RaftSettings.defaults(), build);
  }

  public SimulatedNodes(long seed, int count, RaftSettings settings, Function<Node, T> build) {
    this(seed, count, settings, StorageSettings.tiny(), build);
  }

  public SimulatedNodes(
      long seed,
      int count,
      RaftSettings settings,
      StorageSettings storageSettings,
      Function<Node, T> build) {
    this.simulation = new Simulation(seed);
    this.network = new SimNetwork(simulation);
    this.ids = IntStream.rangeClosed(1, count).boxed().toList();
    this.settings = settings;
    this.storageSettings = storageSettings;
    this.build = build;
    found(ClusterVersion.CURRENT);
  }

  /** Begins anew on other disks, as a cluster of that version. */
  public void foundAgain(int version) {
    ids.forEach(this::crash);
    found(version);
  }

  private void found(int version) {
    for (int node : ids) {
      disks.put(node, new SimDisk(simulation));
      var formatter = new SimProcess(simulation);
      NodeStorage.format(disk(node).mount(formatter), version);
      formatter.kill();
    }
    ids.forEach(this::boot);
  }

  public Simulation simulation() {
    return simulation;
  }

  public SimNetwork network() {
    return network;
  }

  public List<Integer> ids() {
    return ids;
  }

  /** What the node's latest boot built. */
  public T get(int node) {
    return boots.get(node).built;
  }

  public Replica<?> replica(int node, int group) {
    return boots.get(node).replicas.get(group);
  }

  public SimDisk disk(int node) {
    return disks.get(node);
  }

  public NodeStorage storage(int node) {
    return boots.get(node).storage;
  }

  public RaftNode raft(int node) {
    return boots.get(node).raft;
  }

  public Greeter greeter(int node) {
    return boots.get(node).raft.greeter();
  }

  public SimProcess process(int node) {
    return boots.get(node).process;
  }

  public boolean isUp(int node) {
    return process(node).isAlive();
  }

  /** Runs until a running node that is not isolated leads the group, and returns it. */
  @CanIgnoreReturnValue
  public int leader(int group) {
    simulation.runUntil(() -> currentLeader(group) != 0);
    return currentLeader(group);
  }

  /** The running node, not isolated, that leads the newest term just now; or 0. */
  public int currentLeader(int group) {
    return ids.stream()
        .filter(node -> process(node).isRunning() && !isolated.contains(node))
        .filter(node -> replica(node, group) != null && replica(node, group).isLeader())
        .max(Comparator.comparingLong(node -> replica(node, group).status().term()))
        .orElse(0);
  }

  /** The other nodes than {@link #leader}. */
  public List<Integer> followers(int group) {
    int leader = leader(group);
    return ids.stream().filter(node -> node != leader).toList();
  }

  /** Kills the process. Unsynced writes survive. */
  public void crash(int node) {
    process(node).kill();
  }

  /** Kills the process. Unsynced writes are lost or torn, and the mark is gone. */
  public void powerCut(int node) {
    disk(node).cutPower();
  }

  /** Boots the node, after a crash if it is up. */
  public void restart(int node) {
    crash(node);
    boot(node);
  }

  /** Kills the node and empties its disk. */
  public void wipe(int node) {
    crash(node);
    disk(node).wipe();
  }

  public Image image(int node) {
    return new Image(disk(node).image());
  }

  /**
   * Kills the node and puts its disk back block for block. It is told that this cannot happen, so
   * only a peer can tell.
   */
  public void rollBack(int node, Image image) {
    putBack(node, image);
    disk(node).setNeverGoesBack(true);
  }

  /** The same under default settings. The machine keeps its mark. */
  public void putBack(int node, Image image) {
    crash(node);
    disk(node).rollBack(image.disk);
    disk(node).setNeverGoesBack(false);
  }

  /** As an operator does. */
  public void vouch(int node) {
    boots.get(node).raft.rollbackDetector().vouch();
  }

  /** Kills the node and gives it copies of the image's files, as a restore from backup does. */
  public void restoreCopy(int node, Image image) {
    crash(node);
    disk(node).copyFrom(image.disk);
  }

  /** Lets the running nodes compare their delays, so that a slow one is ejected. */
  public void startLatencyProbes() {
    boots.values().forEach(boot -> boot.startProbes.run());
  }

  public void pause(int node) {
    process(node).pause();
  }

  public void resume(int node) {
    process(node).resume();
  }

  public void isolate(int node) {
    isolated.add(node);
    network.isolate(node);
  }

  /** Ends all cuts and delays. */
  public void heal() {
    isolated.clear();
    network.heal();
  }

  private void boot(int node) {
    var boot = new Boot(node);
    boots.put(node, boot);
    boot.built = build.apply(boot);
  }

  private final class Boot implements Node {
    private final int id;
    private final SimProcess process = new SimProcess(simulation);
    private final Loop loop = process.newLoop();
    private final NodeStorage storage;
    private final RaftNode raft;
    private final Peers peers;
    private final Runnable startProbes;
    private final Map<Integer, Replica<?>> replicas = new TreeMap<>();
    private T built;

    Boot(int id) {
      this.id = id;
      storage = NodeStorage.open(disk(id).mount(process), storageSettings);
      var housekeeping = process.newLoop();
      raft = new RaftNode(id, storage, housekeeping, settings);
      var transport = network.join(id, process, raft.greeter());
      peers = transport.peers(loop);
      var others = ids.stream().filter(node -> node != id).toList();
      startProbes =
          () -> raft.startLatencyProbes(transport.peers(housekeeping), () -> List.of(others));
    }

    @Override
    public int id() {
      return id;
    }

    @Override
    public Loop loop() {
      return loop;
    }

    @Override
    public Peers peers() {
      return peers;
    }

    @Override
    public GroupHost host(int group) {
      return host(group, ids);
    }

    @Override
    public GroupHost host(int group, List<Integer> founders) {
      return host(group, founders, peers);
    }

    @Override
    public GroupHost host(int group, List<Integer> founders, Peers wrapper) {
      var host =
          raft.host(
              group,
              loop,
              wrapper,
              founders.isEmpty() ? Founders.NONE : new Founders(founders, Doubts.NONE));
      return new RecordingHost(group, loop, wrapper, host.storage(), host, replicas);
    }
  }

  /** Notes the replica that a store starts, so that the test can ask who leads. */
  private record RecordingHost(
      int group,
      Loop loop,
      Peers peers,
      GroupStorage storage,
      GroupHost host,
      Map<Integer, Replica<?>> replicas)
      implements GroupHost {
    @Override
    public <W extends Waiter> Replica<W> start(StateMachine<W> machine) {
      var replica = host.start(machine);
      replicas.put(group, replica);
      return replica;
    }
  }
}
