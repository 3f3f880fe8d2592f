package com.tidewell.tideq.stream;

import static com.tidewell.tideq.stream.SimulatedStream.body;
import static com.tidewell.tideq.stream.SimulatedStream.message;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.raft.Verdict;
import com.tidewell.tideq.simkit.SimNetwork;
import com.tidewell.tideq.stream.Stream.Range;
import com.tidewell.tideq.stream.StreamOutcome.Done;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Appends, retries, releases and reads on every node while nodes and the network fail. */
class RandomFaultsTest {
  private static final int SUBJECTS = 4;

  static LongStream seeds() {
    long first = Long.getLong("stream.firstSeed", 1);
    return LongStream.range(first, first + Long.getLong("stream.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyAcknowledgedMessageIsHeldOnceByEveryReplicaUntilReleased(long seed) {
    var run = new Run(seed);
    for (int round = 0; round < 12; round++) run.workThroughAFault();
    run.settleAndCheck();
  }

  private static final class Run {
    private final SimulatedStream cluster;
    private final RandomGenerator random;

    /** The sequence number of each acknowledged name. A name's subject is its remainder. */
    private final NavigableMap<Long, Long> acknowledged = new TreeMap<>();

    private final Set<Long> maybeReleased = new HashSet<>();
    private final Set<Long> released = new HashSet<>();
    private final int damageable;
    private long nextName = SUBJECTS;

    Run(long seed) {
      cluster = new SimulatedStream(seed);
      random = cluster.simulation.random();
      // Only one node's disk ever loses data, so a good copy of every body always exists.
      damageable = random.nextInt(1, 4);
      cluster.leader();
    }

    void workThroughAFault() {
      var nodes = cluster.nodes;
      int victim = random.nextInt(1, 4);
      nodes
          .network()
          .setWeather(random.nextInt(4) == 0 ? SimNetwork.Weather.FOUL : SimNetwork.Weather.FAIR);
      work();
      switch (random.nextInt(7)) {
        case 0 -> nodes.crash(victim);
        case 1 -> nodes.powerCut(victim);
        case 2 -> nodes.ids().forEach(nodes::powerCut);
        case 3 -> nodes.isolate(victim);
        case 4 -> nodes.pause(victim);
        case 5 -> {
          cluster.faults(damageable).damagedBelow = 0;
          nodes.wipe(damageable);
        }
        default -> nodes.get(damageable).storage().damageAll();
      }
      work();
      nodes.heal();
      for (int node : nodes.ids()) {
        if (nodes.isUp(node)) {
          nodes.resume(node);
        } else {
          nodes.restart(node);
        }
      }
    }

    void settleAndCheck() {
      cluster.nodes.network().setWeather(SimNetwork.Weather.FAIR);
      cluster.simulation.runFor(20_000);
      cluster.nodes.ids().forEach(cluster::catchUp);
      assertThat(acknowledged).isNotEmpty();
      int heldCount = 0;
      for (long subject = 0; subject < SUBJECTS; subject++) heldCount += checkSubject(subject);
      for (int node : cluster.nodes.ids()) assertThat(cluster.locations(node)).hasSize(heldCount);
      Verdict verdict =
          cluster.call(cluster.leader(), (stream, done) -> stream.replica().verify(done));
      assertThat(verdict.allEqual()).as("%s", verdict).isTrue();
    }

    private int checkSubject(long subject) {
      var held = cluster.held(1, subject);
      assertThat(new HashSet<>(held.values())).hasSize(held.size());
      acknowledged.forEach((name, sequence) -> {
        if (name % SUBJECTS != subject) return;
        if (released.contains(name)) assertThat(held.get(sequence)).isNull();
        if (!maybeReleased.contains(name)) assertThat(held.get(sequence)).isEqualTo(name);
      });
      for (int node : cluster.nodes.ids()) {
        assertThat(cluster.held(node, subject)).isEqualTo(held);
        held.forEach((sequence, name) ->
            assertThat(cluster.read(node, subject, sequence)).isEqualTo(body(name)));
        if (node != damageable) assertThat(cluster.on(node).repairedBodies()).isZero();
      }
      return held.size();
    }

    private void work() {
      for (int step = random.nextInt(300); step >= 0; step--) {
        var member = cluster.nodes.get(random.nextInt(1, 4));
        member
            .loop()
            .execute(() -> {
              switch (random.nextInt(5)) {
                case 0, 1 ->
                    append(member.stream(), (nextName += 8 * SUBJECTS) + random.nextInt(SUBJECTS));
                case 2 -> append(member.stream(), recentName(40));
                case 3 -> release(member.stream());
                default -> read(member.stream());
              }
            });
        cluster.simulation.runFor(random.nextInt(30));
      }
    }

    private long recentName(int batches) {
      return Math.max(0, nextName - random.nextInt(batches * 8 * SUBJECTS));
    }

    private void append(Stream stream, long firstName) {
      var batch = LongStream.range(0, 8).mapToObj(i -> message(firstName + i * SUBJECTS)).toList();
      stream.append(
          firstName % SUBJECTS,
          1,
          batch,
          Replica.NO_DEADLINE,
          outcomes -> {
            for (int i = 0; i < batch.size(); i++) {
              if (outcomes.get(i) instanceof Done(long sequence, boolean duplicate)) {
                Long earlier = acknowledged.put(batch.get(i).draft().tag(), sequence);
                if (earlier != null)
                  assertThat(sequence).as("duplicate: %s", duplicate).isEqualTo(earlier);
              }
            }
          });
    }

    private void release(Stream stream) {
      var names =
          acknowledged.tailMap(recentName(100)).keySet().stream()
              .filter(name -> name % 37 != 0)
              .limit(80)
              .toList();
      var ranges =
          names.stream()
              .map(name ->
                  new Range(name % SUBJECTS, acknowledged.get(name), acknowledged.get(name)))
              .toList();
      maybeReleased.addAll(names);
      stream.release(
          ranges,
          0,
          outcome -> {
            if (outcome instanceof Done) released.addAll(names);
          });
    }

    private void read(Stream stream) {
      var entry = acknowledged.ceilingEntry(random.nextLong(nextName));
      if (entry == null) return;
      stream.read(
          entry.getKey() % SUBJECTS,
          entry.getValue(),
          body -> {
            if (body != null) assertThat(body).isEqualTo(body(entry.getKey()));
          });
    }
  }
}
