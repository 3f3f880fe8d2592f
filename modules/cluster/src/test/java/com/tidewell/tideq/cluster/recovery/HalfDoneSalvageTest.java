package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.tidewell.tideq.api.Leftover;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.simkit.SimDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * This build starts on simulated disks that release 0.2.0 left amid a salvage. {@code MakeSalvages}
 * lies beside them, and has each one's history.
 */
class HalfDoneSalvageTest extends LostShardScenario {
  private static final Splitter LIST = Splitter.on(',').omitEmptyStrings();

  private List<String> queues = List.of();
  private List<String> live = List.of();

  static List<Path> salvages() throws IOException {
    try (var files = Files.list(Path.of(System.getProperty("salvages", "src/test/salvages")))) {
      return files.filter(file -> file.toString().endsWith(".gz")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("salvages")
  void endsWithEachLiveMessageOnce(Path salvage) throws IOException {
    startOn(salvage);

    assertOnlyLiveAreLeft();
  }

  @ParameterizedTest
  @MethodSource("salvages")
  void leadersMayLosePowerMeanwhile(Path salvage) throws IOException {
    startOn(salvage);

    cluster.simulation.runFor(50);
    for (int cuts = 0; cuts < 4; cuts++) {
      int leader = cluster.leader(SHARD);
      long copied = lastMessages(leader);
      long endMillis = cluster.simulation.nowMillis() + 5_000;
      cluster.simulation.runUntil(
          () -> lastMessages(leader) > copied || cluster.simulation.nowMillis() > endMillis);
      cluster.cutPower(leader);
      cluster.start(leader);
    }

    assertOnlyLiveAreLeft();
  }

  @Test
  void itsLeaderSaysThatItIsLeftUntilItEnds() throws IOException {
    startOn(Path.of("src/test/salvages/undone-copy-1.gz"));

    cluster.simulation.runUntil(() -> left().contains(Leftover.SALVAGES));

    assertOnlyLiveAreLeft();
    assertThat(left()).isEmpty();
  }

  private List<Leftover> left() {
    return cluster.running().stream()
        .flatMap(id -> cluster.node(id).shards().stream())
        .flatMap(local -> local.engine().oldWork().left().stream())
        .toList();
  }

  private void startOn(Path salvage) throws IOException {
    try (var file = new GZIPInputStream(Files.newInputStream(salvage))) {
      var in = new Decoder(Bytes.wrap(file.readAllBytes()));
      long stoppedMillis = in.number();
      queues = LIST.splitToList(in.text());
      live = LIST.splitToList(in.text());
      var disks = Stream.generate(() -> SimDisk.Image.decode(in)).limit(5).toList();
      cluster = new TestCluster(71, 2, stoppedMillis, disks);
    }
    // The kill undid the last acceptance, so this build recovers in place amid the copy.
    if (!salvage.toString().endsWith("-unaccepted.gz")) return;
    cluster.simulation.runFor(10_000);
    cluster.finalizeUpgrade();
    cluster.on(2, node -> node.admin().acceptLoss(SHARD, Set.of()));
  }

  private void assertOnlyLiveAreLeft() {
    queues.forEach(this::awaitRecovery);
    var found = new ArrayList<String>();
    while (found.addAll(drainAll())) {}

    if (queues.size() == 1) assertThat(found).isEqualTo(live);
    else assertThat(found).containsExactlyInAnyOrderElementsOf(live);
    cluster.eventually(60_000, () -> closedSubjectsHoldNothing(cluster.leader(SHARD)));
  }

  /** Moves go on meanwhile. */
  private List<String> drainAll() {
    var bodies = new ArrayList<String>();
    for (int round = 0; round < 2; round++) {
      for (var name : queues) bodies.addAll(cluster.drain(2, queue(name)));
      cluster.simulation.runFor(10_000);
    }
    return bodies.stream().map(body -> body.replace("x", "")).toList();
  }

  private long lastMessages(int node) {
    var stream = cluster.node(node).shards().getLast().stream();
    return subjects().map(stream::last).sum();
  }

  private boolean closedSubjectsHoldNothing(int node) {
    var stream = cluster.node(node).shards().getLast().stream();
    var directory = cluster.node(node).backend(0).directory();
    return subjects()
        .filter(subject -> directory.queueOf(subject) == null)
        .allMatch(subject -> stream.releasedThrough(subject) == stream.last(subject));
  }

  /** A subject is a revision of the catalog, and these histories are short. */
  private static LongStream subjects() {
    return LongStream.rangeClosed(1, 200);
  }
}
