package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.raft.SimulatedNodes;
import java.util.function.LongConsumer;

/**
 * Times a record's life (create, swap, retire) on three simulated replicas on one thread, so the
 * figure is the CPU of the store, Raft and the log together. See docs/internals/state-store.md.
 */
final class StateStoreBenchmark {
  private static final int SPACES = 2_000;
  private static final int KEYS_A_ROUND = 100;
  private static final Bytes VALUE = Bytes.wrap(new byte[20]);

  private final SimulatedNodes<StateStore> nodes =
      new SimulatedNodes<>(1, 3, node -> new ReplicatedStateStore(node.host(1)));
  private final StateStore store = nodes.get(nodes.leader(1));
  private int unfinished;

  private StateStoreBenchmark() {}

  public static void main(String[] args) {
    var benchmark = new StateStoreBenchmark();
    for (int round = 0; round < 5; round++) {
      long startNanos = System.nanoTime();
      for (int key = 1; key <= KEYS_A_ROUND; key++)
        benchmark.liveAndRetire((long) round * KEYS_A_ROUND + key);
      System.out.printf(
          "%.2f us a record for all three replicas%n",
          (System.nanoTime() - startNanos) / 1e3 / (SPACES * KEYS_A_ROUND));
    }
  }

  private void liveAndRetire(long key) {
    unfinished = SPACES;
    for (int i = 0; i < SPACES; i++) {
      long space = i;
      write(
          new Write.Create(space, key, VALUE, false),
          created ->
              write(
                  new Write.Swap(space, key, created, VALUE, false),
                  swapped -> write(new Write.Retire(space, key, swapped), _ -> unfinished--)));
    }
    nodes.simulation().runUntil(() -> unfinished == 0);
  }

  private void write(Write write, LongConsumer then) {
    Write.to(
        store,
        write,
        0,
        Replica.NO_DEADLINE,
        outcome -> then.accept(((WriteOutcome.Written) outcome).revision()));
  }
}
