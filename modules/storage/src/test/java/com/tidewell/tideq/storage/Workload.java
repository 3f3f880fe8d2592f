package com.tidewell.tideq.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.storage.Storage.Condition;
import java.util.ArrayList;
import java.util.List;

/** Three {@link Shelf shelves} under random load, checked after every start of their node. */
final class Workload {
  final TestNode node;
  private final List<Shelf.History> histories =
      List.of(new Shelf.History(), new Shelf.History(), new Shelf.History());
  private final List<Shelf> shelves = new ArrayList<>();

  Workload(long seed) {
    node = new TestNode(seed, StorageSettings.tiny());
    node.format();
  }

  /** Starts the node. A crash that is planned for the start itself is followed by another start. */
  void start() {
    if (!node.startUnlessItCrashes()) node.start();
    assertThat(node.storage.condition()).isEqualTo(Condition.SOUND);
    shelves.clear();
    for (var history : histories) {
      var shelf = new Shelf(node.storage.attach(shelves.size(), node.process.newLoop()), history);
      shelf.verifyRecovered();
      shelves.add(shelf);
    }
  }

  /** Stops early if the node dies. */
  void run(int steps) {
    var random = node.simulation.random();
    for (int i = 0; i < steps && node.process.isAlive(); i++) {
      var shelf = shelves.get(random.nextInt(shelves.size()));
      if (random.nextInt(100) < (shelf.size() < 15 ? 60 : 40)) shelf.add();
      else shelf.remove(random);
      node.simulation.runFor(random.nextBoolean() ? random.nextInt(2) : random.nextInt(100));
    }
  }

  void verifyBodies() {
    for (var shelf : shelves) {
      var unread = shelf.verifyBodies();
      node.simulation.runUntil(() -> unread.get() == 0 || !node.process.isAlive());
    }
  }
}
