package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A loss has undone very many moves, and the nodes are short of processor time. */
class LongRecallTest extends UndoneMovesScenario {
  private static final int JOBS = 15_000;

  @Test
  @KnownBug(
      "After `accept-loss`, receives can wait for over a minute if the loss undid very many moves")
  void queueThatMovedNothingDeliversWithinAMinute() {
    var middle = neighbour();
    var route = List.of(lost, middle, neighbour("other"), middle, healthy);
    var bystander = neighbour("bystander");
    send(lost, JOBS);
    fallBehind(Behind.BOTH);
    for (int i = 1; i < route.size(); i++)
      move(route.get(i - 1), route.get(i), /* isRedrive= */ true, JOBS);
    cluster.kill(4, 5);
    cluster.feedAll();

    acceptLoss();
    cluster.running().forEach(node -> cluster.process(node).chargePerTask(5_000));

    long beganMillis = cluster.simulation.nowMillis();
    cluster.eventually(600_000, () -> succeeds(cluster.poll(2, queue(bystander), 0)));
    assertThat(cluster.simulation.nowMillis() - beganMillis).isLessThan(60_000);
  }
}
