package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.simkit.SimNetwork;
import com.tidewell.tideq.simkit.Simulation;
import java.util.List;
import java.util.function.Function;

/**
 * Nodes 1 to n with the real storage and Raft core, on simulated disks and a simulated network.
 *
 * @param <T> what the test builds on a node at each boot, such as a store
 */
@SuppressWarnings({"DoNotCallSuggester", "UnusedVariable"})
public final class SimulatedNodes<T> {
  /** One run of a node. All that is built on it shares one loop. */
  public interface Node {
    int id();

    Loop loop();

    Peers peers();

    /** Hosts a group whose founders are all the nodes. */
    GroupHost host(int group);

    GroupHost host(int group, List<Integer> founders);
  }

  /** A node's disk as it was at one moment. */
  public interface Image {}

  /** Formats and boots all nodes. */
  public SimulatedNodes(long seed, int count, Function<Node, T> build) {}

  public SimulatedNodes(long seed, int count, RaftSettings settings, Function<Node, T> build) {}

  public Simulation simulation() {
    throw new UnsupportedOperationException();
  }

  public SimNetwork network() {
    throw new UnsupportedOperationException();
  }

  public List<Integer> ids() {
    throw new UnsupportedOperationException();
  }

  /** What the node's latest boot built. */
  public T get(int node) {
    throw new UnsupportedOperationException();
  }

  public Replica<?> replica(int node, int group) {
    throw new UnsupportedOperationException();
  }

  public boolean isUp(int node) {
    throw new UnsupportedOperationException();
  }

  /** Runs until a running node that is not isolated leads the group, and returns it. */
  public int leader(int group) {
    throw new UnsupportedOperationException();
  }

  /** The other nodes than {@link #leader}. */
  public List<Integer> followers(int group) {
    throw new UnsupportedOperationException();
  }

  /** Kills the process. Unsynced writes survive. */
  public void crash(int node) {}

  /** Kills the process. Unsynced writes are lost or torn. */
  public void powerCut(int node) {}

  /** Boots the node, after a crash if it is up. */
  public void restart(int node) {}

  /** Kills the node and empties its disk. */
  public void wipe(int node) {}

  public Image image(int node) {
    throw new UnsupportedOperationException();
  }

  /** Kills the node and puts its disk back block for block, so that only a peer can tell. */
  public void rollBack(int node, Image image) {}

  /** Kills the node and gives it copies of the image's files, as a restore from backup does. */
  public void restoreCopy(int node, Image image) {}

  public void pause(int node) {}

  public void resume(int node) {}

  public void isolate(int node) {}

  /** Ends all cuts and delays. */
  public void heal() {}
}
