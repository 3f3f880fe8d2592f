package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.simkit.SimDisk;
import com.tidewell.tideq.stream.LocalCopies;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that is called a full copy has every live body on its disk. */
class FullCopyTest {
  private static final int SHARD = 0;
  private static final int ORDERS = 200;
  private static final String PADDING = "x".repeat(10_000);

  private final TestCluster cluster = new TestCluster(5, 3, 1);
  private final Queue archive = cluster.create(1, "archive");
  private final Queue queue = cluster.create(1, "orders");
  private final List<String> orders =
      IntStream.range(0, ORDERS).mapToObj(i -> "order " + i + PADDING).toList();

  @Test
  void aRebuiltReplicaFetchesWhatADivergedNodeHasReleased() {
    for (int i = 0; i < ORDERS; i++) cluster.send(1, archive, "z".repeat(6_000));
    divergeNodeTwo();

    cluster.wipe(1);
    cluster.start(1);
    cluster.simulation.runFor(30_000);

    assertThat(copies(1).health().isFullCopy()).isTrue();
    assertThat(onDisk(1, queue)).isEqualTo(ORDERS);
    assertThat(onDisk(1, archive)).isEqualTo(ORDERS);
  }

  @Test
  void aGapStaysThoughADivergedNodeHasReleasedItsBody() {
    divergeNodeTwo();
    cluster.wipe(1);
    cluster.start(1);
    cluster.simulation.runFor(30_000);

    cluster.setBodyTraffic(3, SHARD, false);
    restartWithoutBodies(1);
    cluster.simulation.runFor(60_000);

    assertThat(copies(1).health().missing()).isEqualTo(ORDERS);
    assertThat(copies(1).health().needs(3)).isTrue();
    cluster.setBodyTraffic(3, SHARD, true);
    cluster.eventually(60_000, () -> copies(1).health().isFullCopy());
    assertThat(onDisk(1, queue)).isEqualTo(ORDERS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theLastGoodCopyMayNotStopUntilMissingFilesAreMadeUpFor(int damagedNodes) {
    sendOrders();
    var damaged = List.of(2, 3).subList(0, damagedNodes);

    damaged.forEach(this::restartWithoutBodies);
    cluster.eventually(
        120_000, 10, () -> cluster.on(1, node -> node.admin().obstaclesToStop(1)).isEmpty());
    cluster.kill(1);

    for (int node : damaged) assertThat(onDisk(node, queue)).isEqualTo(ORDERS);
    assertThat(cluster.drain(2, queue)).containsExactlyInAnyOrderElementsOf(orders);
  }

  @Test
  void theBodiesOfMissingFilesAreCountedFromTheStart() {
    sendOrders();
    cluster.setBodyTraffic(2, SHARD, false);

    restartWithoutBodies(2);
    cluster.simulation.runUntil(() -> !cluster.node(2).shards().isEmpty());

    assertThat(copies(2).health().missing()).isEqualTo(ORDERS);
    cluster.simulation.runFor(30_000);
    assertThat(copies(2).health().missing()).isEqualTo(ORDERS);
  }

  @Test
  void filesThatNoReplicaHasBarNoStop() {
    sendOrders();

    cluster.kill(1, 2, 3);
    List.of(1, 2, 3).forEach(this::deleteBodies);
    cluster.start(1, 2, 3);
    cluster.simulation.runFor(30_000);

    assertThat(copies(2).health().lost()).isEqualTo(ORDERS);
    assertThat(cluster.<List<String>>on(1, node -> node.admin().obstaclesToStop(1))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, true", "3, true", "1, false"})
  void filesThatGiveErrorsAreNotLost(int nodesWithErrors, boolean atOpen) {
    sendOrders();
    cluster.kill(1, 2, 3);
    var places = new TreeMap<Integer, List<SimDisk.Place>>();
    for (int node = 1; node <= 3; node++) {
      if (node <= nodesWithErrors) places.put(node, placesOfOrders(node));
      else deleteBodies(node);
    }
    places.forEach((node, all) -> all.forEach(place -> setFails(node, place, atOpen, true)));
    cluster.start(1, 2, 3);
    cluster.simulation.runFor(5_000);
    for (int node = 1; node <= 3; node++) {
      var copies = copies(node);
      cluster.node(node).shards().getFirst().loop().execute(() -> copies.check(1));
    }
    cluster.simulation.runFor(90_000);

    for (int node = 1; node <= 3; node++) {
      assertThat(copies(node).health().lost()).isZero();
      assertThat(copies(node).health().isFullCopy()).isFalse();
    }
    assertThat(copies(2).health().needs(1)).isTrue();
    assertThat(cluster.<List<String>>on(1, node -> node.admin().obstaclesToStop(1))).isNotEmpty();
    places.forEach((node, all) -> all.forEach(place -> setFails(node, place, atOpen, false)));
    cluster.eventually(60_000, () -> copies(2).health().isWhole());
    assertThat(cluster.drain(2, queue)).containsExactlyInAnyOrderElementsOf(orders);
  }

  private void setFails(int node, SimDisk.Place place, boolean atOpen, boolean fails) {
    if (atOpen) cluster.disk(node).setOpensFail(place.file(), fails);
    else cluster.disk(node).failReadsOf(place.file(), fails ? place.position() : -1);
  }

  private List<SimDisk.Place> placesOfOrders(int node) {
    return cluster.disk(node).find("log", Bytes.utf8(PADDING.substring(0, 100)));
  }

  private void sendOrders() {
    orders.forEach(body -> cluster.send(1, queue, body));
    pushOutOfTheLog();
  }

  /** So that no file with an order in it is needed for a start. */
  private void pushOutOfTheLog() {
    var filler = cluster.create(3, "filler");
    for (int i = 0; i < ORDERS; i++) cluster.send(3, filler, "y".repeat(2_000));
    finishAll(3, filler);
    cluster.simulation.runFor(120_000);
  }

  /** Nodes 1 and 2 finish the orders. That is given up, and node 2 then returns. */
  private void divergeNodeTwo() {
    sendOrders();
    cluster.kill(3);
    finishAll(1, queue);
    cluster.simulation.runFor(10_000);
    cluster.kill(1, 2);
    cluster.start(3);
    cluster.simulation.runFor(5_000);
    for (int shard : List.of(Admin.CATALOG, SHARD)) {
      cluster.on(3, node -> node.admin().acceptLoss(shard, Set.of(1, 2)));
      cluster.simulation.runFor(10_000);
    }
    cluster.start(2);
    cluster.eventually(30_000, () -> cluster.node(2).divergedShards().contains(SHARD));
  }

  private void finishAll(int node, Queue of) {
    for (int finished = 0; finished < ORDERS; ) {
      var receipts =
          cluster.finish(cluster.poll(node, of, 0)).messages().stream()
              .map(held -> new Receipt(held.sequence(), held.claim()))
              .toList();
      cluster.finish(cluster.call(node, of, new Call.Delete(receipts)));
      finished += receipts.size();
    }
  }

  private void restartWithoutBodies(int node) {
    cluster.kill(node);
    deleteBodies(node);
    cluster.start(node);
  }

  private void deleteBodies(int node) {
    placesOfOrders(node).stream()
        .map(SimDisk.Place::file)
        .distinct()
        .forEach(cluster.disk(node)::delete);
  }

  private LocalCopies copies(int node) {
    return cluster.node(node).shards().getFirst().stream().copies();
  }

  private long onDisk(int node, Queue of) {
    long subject = of.parts().getFirst().subject();
    var bodies = new ArrayList<@Nullable Bytes>();
    var loop = cluster.node(node).shards().getFirst().loop();
    loop.execute(() ->
        LongStream.rangeClosed(1, ORDERS)
            .forEach(sequence -> copies(node).read(subject, sequence, bodies::add)));
    cluster.simulation.runUntil(() -> bodies.size() == ORDERS);
    return bodies.stream().filter(body -> body != null).count();
  }
}
