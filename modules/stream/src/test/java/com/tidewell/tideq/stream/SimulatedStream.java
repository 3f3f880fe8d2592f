package com.tidewell.tideq.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.raft.GroupHost;
import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.raft.SimulatedNodes;
import com.tidewell.tideq.raft.StateMachine;
import com.tidewell.tideq.raft.Waiter;
import com.tidewell.tideq.simkit.Simulation;
import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.Location;
import com.tidewell.tideq.stream.Stream.Draft;
import com.tidewell.tideq.stream.Stream.Keyed;
import com.tidewell.tideq.stream.Stream.Range;
import com.tidewell.tideq.stream.StreamOutcome.Done;
import com.tidewell.tideq.stream.StreamOutcome.Refused;
import com.tidewell.tideq.stream.retry.DedupBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One stream on three simulated nodes. A message is named by a number, which gives its key and
 * body.
 */
public final class SimulatedStream {
  static final int GROUP = 1;
  static final long SCRUB_PASS_MILLIS = 600_000;

  private static final RaftSettings RAFT = RaftSettings.defaults().withWindow(256, 1 << 20);

  /** One boot of one node. */
  public record Member(ReplicatedStream stream, FaultyStorage storage, Loop loop) {}

  private record Host(GroupHost real, GroupStorage storage) implements GroupHost {
    @Override
    public int group() {
      return real.group();
    }

    @Override
    public Loop loop() {
      return real.loop();
    }

    @Override
    public Peers peers() {
      return real.peers();
    }

    @Override
    public <W extends Waiter> Replica<W> start(StateMachine<W> machine) {
      return real.start(machine);
    }
  }

  public final SimulatedNodes<Member> nodes;
  public final Simulation simulation;
  private final Map<Integer, FaultyStorage.Faults> faults = new TreeMap<>();

  /** For each node, from its next boot on. */
  public final Map<Integer, Long> dedupLimitBytes = new TreeMap<>();

  /** Once they are named, a replica may vote before it has its bodies. */
  List<Integer> hosts = List.of();

  public SimulatedStream(long seed) {
    this(seed, RAFT);
  }

  SimulatedStream(long seed, RaftSettings raft) {
    this(seed, raft, 3);
  }

  static SimulatedStream alone(long seed) {
    return new SimulatedStream(seed, RAFT, 1);
  }

  private SimulatedStream(long seed, RaftSettings raft, int count) {
    nodes = new SimulatedNodes<>(seed, count, raft, this::boot);
    simulation = nodes.simulation();
  }

  public static Keyed message(long name) {
    return new Keyed(new Stream.Key(name, ~name, 0), new Draft(name, body(name)));
  }

  static List<Keyed> messages(long firstName, long lastName) {
    return LongStream.rangeClosed(firstName, lastName).mapToObj(SimulatedStream::message).toList();
  }

  static Bytes body(long name) {
    var random = new SplittableRandom(name);
    var body = new byte[random.nextInt(200, 800)];
    random.nextBytes(body);
    return Bytes.wrap(body);
  }

  FaultyStorage.Faults faults(int node) {
    return faults.computeIfAbsent(node, _ -> new FaultyStorage.Faults());
  }

  public ReplicatedStream on(int node) {
    return nodes.get(node).stream();
  }

  public int leader() {
    return nodes.leader(GROUP);
  }

  int follower() {
    return nodes.followers(GROUP).getFirst();
  }

  /** Makes a call on the node's loop, and runs until it is answered. */
  @CanIgnoreReturnValue
  public <T> T call(int node, BiConsumer<ReplicatedStream, Consumer<T>> call) {
    var member = nodes.get(node);
    return simulation.await(done -> member.loop.execute(() -> call.accept(member.stream, done)));
  }

  @CanIgnoreReturnValue
  public List<StreamOutcome> append(int node, long subject, List<Keyed> messages) {
    return call(
        node, (stream, done) -> stream.append(subject, 1, messages, Replica.NO_DEADLINE, done));
  }

  /** Appends through the leader, and retries until every message is acknowledged. */
  @CanIgnoreReturnValue
  public List<Done> appendAll(long subject, long firstName, long lastName) {
    var all = new ArrayList<Done>();
    while (all.size() <= lastName - firstName) {
      long next = firstName + all.size();
      for (var outcome : append(leader(), subject, messages(next, Math.min(next + 99, lastName)))) {
        assertThat(outcome).isNotInstanceOf(Refused.class);
        if (!(outcome instanceof Done done)) break;
        all.add(done);
      }
    }
    return all;
  }

  void release(List<Range> ranges) {
    while (!(this.<StreamOutcome>call(leader(), (stream, done) -> stream.release(ranges, 0, done))
        instanceof Done)) {
      simulation.runFor(100);
    }
  }

  void release(long subject, long first, long last) {
    release(List.of(new Range(subject, first, last)));
  }

  /** Releases all of that range but the multiples of {@code keepEvery}. */
  void thinOut(long subject, long first, long last, int keepEvery) {
    release(
        LongStream.rangeClosed(first, last)
            .filter(sequence -> sequence % keepEvery != 0)
            .mapToObj(sequence -> new Range(subject, sequence, sequence))
            .toList());
  }

  /** Runs until the node has applied all that is committed. */
  void catchUp(int node) {
    long giveUpMillis = simulation.nowMillis() + 120_000;
    while (!this.<Boolean>call(node, (stream, done) -> stream.replica().barrier(done))) {
      assertThat(simulation.nowMillis()).as("node %d catches up", node).isLessThan(giveUpMillis);
      simulation.runFor(100);
    }
  }

  void makeLeader(int node) {
    long giveUpMillis = simulation.nowMillis() + 60_000;
    while (leader() != node) {
      assertThat(simulation.nowMillis())
          .as("node %d becomes leader", node)
          .isLessThan(giveUpMillis);
      var member = nodes.get(leader());
      member.loop.execute(() -> member.stream.replica().transferLeadership(node));
      simulation.runFor(1_000);
    }
  }

  @Nullable Bytes read(int node, long subject, long sequence) {
    return this.<@Nullable Bytes>call(node, (stream, done) -> stream.read(subject, sequence, done));
  }

  /** The names of the subject's unreleased messages on that node, by sequence number. */
  NavigableMap<Long, Long> held(int node, long subject) {
    var names = new TreeMap<Long, Long>();
    on(node).scan(subject, 0, (sequence, _, tag, _) -> names.put(sequence, tag) == null);
    return names;
  }

  /**
   * Checks that the node holds that many messages of the subject, and needs no peer to read them.
   */
  void assertHoldsIntact(int node, long subject, int count) {
    catchUp(node);
    long repaired = on(node).repairedBodies();
    var held = held(node, subject);
    assertThat(held).as("held by node %d", node).hasSize(count);
    held.forEach(
        (sequence, name) -> assertThat(read(node, subject, sequence)).isEqualTo(body(name)));
    assertThat(on(node).repairedBodies()).as("repairs on node %d", node).isEqualTo(repaired);
  }

  /** Where the node keeps its bodies, as a fresh checkpoint has it. */
  List<Location> locations(int node) {
    var locations = new ArrayList<Location>();
    localRows(node, RowKind.LOCATIONS)
        .forEach((key, row) -> {
          var page = LocationPage.decode(RowKind.pageOf(key), row);
          for (int slot = 0; slot < PageId.SLOTS; slot++) {
            if (page.has(slot)) locations.add(page.location(slot));
          }
        });
    return locations;
  }

  long pinnedSegments(int node) {
    long segmentBytes = nodes.get(node).storage.segmentBytes();
    return locations(node).stream()
        .map(location -> location.address() / segmentBytes)
        .distinct()
        .count();
  }

  Map<Bytes, Bytes> localRows(int node, RowKind kind) {
    var storage = nodes.get(node).storage;
    this.<Boolean>call(node, (_, done) -> storage.checkpoint(() -> done.accept(true)));
    var rows = new TreeMap<Bytes, Bytes>();
    storage
        .pages(StreamContext.LOCAL_TABLE)
        .scan(kind.key(), kind.end(), (key, row) -> rows.put(key, row) == null);
    return rows;
  }

  private Member boot(SimulatedNodes.Node node) {
    var host = node.host(GROUP);
    var storage = new FaultyStorage(host.storage(), faults(node.id()));
    var budget = new DedupBudget(dedupLimitBytes.getOrDefault(node.id(), 1L << 30));
    // Small enough that the tests evict rows, split batches and need snapshots.
    var settings = new StreamSettings(32 << 10, 16 << 10, 10_000, SCRUB_PASS_MILLIS, budget);
    var stream = new ReplicatedStream(new Host(host, storage), settings, () -> hosts);
    stream.takePledgesFrom(asker -> hosts.stream().filter(other -> other != asker).toList());
    return new Member(stream, storage, node.loop());
  }
}
