package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.simkit.SimDisk;
import com.tidewell.tideq.simkit.SimProcess;
import com.tidewell.tideq.simkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node's storage on a simulated disk, with calls that wait for their outcome. */
final class TestNode {
  final Simulation simulation;
  final SimDisk disk;
  private final StorageSettings settings;
  SimProcess process;
  NodeStorage storage;
  Loop loop;

  /** Neither formatted nor started. */
  TestNode(long seed, StorageSettings settings) {
    this.simulation = new Simulation(seed);
    this.disk = new SimDisk(simulation);
    this.settings = settings;
  }

  static TestNode started(long seed) {
    return started(seed, StorageSettings.tiny());
  }

  static TestNode started(long seed, StorageSettings settings) {
    var node = new TestNode(seed, settings);
    node.format();
    node.start();
    return node;
  }

  void format() {
    try (var mounted = mount()) {
      NodeStorage.format(mounted);
    }
  }

  /** The disk as a new process sees it. The one before is killed. */
  Disk mount() {
    if (process != null) process.kill();
    process = new SimProcess(simulation);
    loop = process.newLoop();
    return disk.mount(process);
  }

  /** Kills the process if it still runs, and starts another. */
  void start() {
    startWith(settings);
  }

  void startWith(StorageSettings changed) {
    storage = NodeStorage.open(mount(), changed);
  }

  /** For when a crash has been planned. Gives whether the node came up. */
  boolean startUnlessItCrashes() {
    try {
      start();
      return true;
    } catch (SimDisk.Crashed _) {
      return false;
    }
  }

  void cutPowerAndStart() {
    disk.cutPower();
    start();
  }

  GroupStorage group(int id) {
    return storage.attach(id, loop);
  }

  /** Appends a record with this head, in a batch of its own. */
  Location commit(int group, String head) {
    return commit(group, head, 100);
  }

  Location commit(int group, String head, int bodyBytes) {
    var location = group(group).append(Bytes.utf8(head), body(head, bodyBytes));
    await(group(group)::whenSynced);
    return location;
  }

  /** Writes this many bytes of records that nothing retains. */
  void churn(int group, int bytes) {
    for (int i = 0; i < bytes / 4000; i++) commit(group, "churn", 4000);
  }

  void checkpoint(int group) {
    await(group(group)::checkpoint);
  }

  void acknowledge() {
    await(storage::acknowledgeCondition);
  }

  List<String> replay(int group) {
    var heads = new ArrayList<String>();
    group(group).replay((_, record) -> heads.add(record.head().asUtf8()));
    return heads;
  }

  @Nullable LogRecord read(int group, Location location) {
    return simulation.<LogRecord>await(done -> group(group).read(location, done));
  }

  void flipBitIn(Location location) {
    disk.flipBit(file(location), Addresses.offset(location.end() - 1));
  }

  void await(Consumer<Runnable> operation) {
    simulation.<Boolean>await(done -> operation.accept(() -> done.accept(true)));
  }

  static String file(Location location) {
    return location.file();
  }

  static Bytes body(String head, int length) {
    var body = new byte[length];
    new Random(head.hashCode()).nextBytes(body);
    return Bytes.wrap(body);
  }
}
