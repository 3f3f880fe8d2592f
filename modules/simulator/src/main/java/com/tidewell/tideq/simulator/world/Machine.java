package com.tidewell.tideq.simulator.world;

import com.tidewell.tideq.base.disk.NoSpaceException;
import com.tidewell.tideq.base.disk.UnreadableException;
import com.tidewell.tideq.cluster.Network;
import com.tidewell.tideq.cluster.Petition;
import com.tidewell.tideq.simkit.SimDisk;
import com.tidewell.tideq.simkit.SimProcess;
import com.tidewell.tideq.storage.FailedReads;
import com.tidewell.tideq.storage.NodeStorage;
import com.tidewell.tideq.storage.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A disk, and the node that runs on it now and then. */
public final class Machine {
  /** In the tally. */
  public static final String FULL_STOPS = "stops of all nodes";

  private static final long PETITION_GAP_MILLIS = 200;

  private final int id;
  private final World world;
  private final SimDisk disk;
  private final List<Boot> boots = new ArrayList<>();
  private @Nullable SimProcess petitioner;
  private boolean tampered;
  private boolean mayHideDamage;

  Machine(int id, World world, int version) {
    this.id = id;
    this.world = world;
    disk = new SimDisk(world.simulation);
    var formatter = new SimProcess(world.simulation);
    NodeStorage.format(disk.mount(formatter), version);
    formatter.kill();
    disk.stopOnFailure();
  }

  public int id() {
    return id;
  }

  public SimDisk disk() {
    return disk;
  }

  /** The latest, which may be dead. */
  public Boot boot() {
    return boots.getLast();
  }

  public void kill() {
    if (petitioner != null) petitioner.kill();
    boot().process().kill();
  }

  /** Kills the node, for a fault after which its disk need not be found sound. */
  public SimDisk tamper() {
    if (!boots.isEmpty()) kill();
    tampered = true;
    return disk;
  }

  /** Takes note of damage to the disk that the node need not notice. */
  public void hideDamage() {
    world.damages.add(this);
    tampered = true;
    mayHideDamage = true;
  }

  public boolean mayHideDamage() {
    return mayHideDamage;
  }

  /** Starts the node unless it is alive. An armed crash may end it again during its recovery. */
  public void start() {
    if (!isPetitioning()) start(FailedReads.STOP_THE_START);
  }

  public boolean isPetitioning() {
    return petitioner != null && petitioner.isAlive();
  }

  private void start(FailedReads failedReads) {
    if (isRunning()) return;
    world.trace.say("node", "%d starts", id);
    var process = new SimProcess(world.simulation);
    process.onDeath(this::noteDeath);
    try {
      var storage = NodeStorage.open(disk.mount(process), world.shape.storage(), failedReads);
      if (!tampered
          && (storage.condition() != Storage.Condition.SOUND
              || storage.stats().damagedSegments() > 0)) {
        // Peers would repair it, and so hide the bug until all nodes met it at once.
        throw new AssertionError(
            "a crash damaged a disk: %s is %s, %s"
                .formatted(this, storage.condition(), storage.stats()));
      }
      boots.add(new Boot(id, process, storage, world.shape, world.network, world.store));
    } catch (SimDisk.Crashed _) {
      world.trace.count("crashes during recovery", 1);
    } catch (UnreadableException _) {
      askPeers(process);
    } catch (NoSpaceException e) {
      process.kill();
      // Only damage needs room, to be recorded.
      if (!tampered || disk.freeBytes() >= world.shape.storage().segmentBytes())
        throw new AssertionError(
            "no progress: %s cannot start for lack of room".formatted(this), e);
      world.trace.count("starts without room", 1);
    }
  }

  private void noteDeath() {
    world.trace.say("node", "%d dies", id);
    if (world.machines().stream().noneMatch(Machine::isRunning)) world.trace.count(FULL_STOPS, 1);
  }

  private boolean isRunning() {
    return !boots.isEmpty() && boot().process().isAlive();
  }

  private void askPeers(SimProcess process) {
    petitioner = process;
    var spec = world.shape.spec(id);
    var petition = new Petition(id, spec.founders(), spec.moved(), spec.shards(), spec.cellSize());
    var loop = process.newLoop();
    Consumer<List<String>> startAgain =
        obstacles -> {
          world.trace.say("node", "%d cannot read its disk, and hears of %s", id, obstacles);
          world.trace.count(obstacles.isEmpty() ? "petitions granted" : "petitions refused", 1);
          process.kill();
          start(obstacles.isEmpty() ? FailedReads.ARE_DAMAGE : FailedReads.STOP_THE_START);
        };
    Network network = greeter -> world.network.join(id, process, greeter).peers(List.of(loop));
    loop.schedule(PETITION_GAP_MILLIS, () -> petition.ask(loop, network, startAgain));
  }

  void tally() {
    for (var boot : boots) {
      var stats = boot.storage().stats();
      world.trace.count("segments freed", stats.freedSegments());
      world.trace.count("bytes evacuated", stats.evacuatedBytes());
      world.trace.count("cold reads", stats.coldReads());
      world.trace.count("votes before the bodies", stats.fills());
      world.trace.count("cold files at the end of a run", stats.cold().files());
    }
  }

  @Override
  public String toString() {
    return "node " + id;
  }
}
