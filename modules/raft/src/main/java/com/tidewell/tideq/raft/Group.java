package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.storage.GroupStorage;

/** A replica's surroundings. Nothing that is deferred through here runs once it is closed. */
final class Group {
  final RaftNode node;
  final RaftSettings settings;
  final int id;
  final int self;
  final Loop loop;
  final Peers peers;
  final GroupStorage storage;
  final Witness witness;
  final Scratch scratch;

  /** See {@link Succession#prefer}. */
  int preferredLeader;

  private boolean closed;

  Group(RaftNode node, GroupHost host) {
    this.node = node;
    settings = node.settings();
    id = host.group();
    loop = host.loop();
    peers = host.peers();
    self = peers.self();
    storage = host.storage();
    witness = node.witness();
    scratch = node.scratch(loop);
  }

  /** Positive, and small enough to count up from. */
  static long randomId(Loop loop) {
    return loop.random().nextLong(1, 1L << 62);
  }

  void send(int to, Message message) {
    if (!closed) peers.send(to, Ports.raft(id), message);
  }

  void sendUrgent(int to, Message message) {
    if (!closed) peers.sendUrgent(to, Ports.raft(id), message);
  }

  /** Runs a task that may tell peers of what has been appended so far, once that is synced. */
  void whenSynced(Runnable task) {
    storage.whenSynced(
        whileOpen(() -> {
          witness.promise();
          task.run();
        }));
  }

  void after(long delayMillis, Runnable task) {
    loop.schedule(delayMillis, whileOpen(task));
  }

  /** Runs a step of a catch-up: in the background, unless commits wait for it. */
  void catchUp(boolean urgent, Runnable step) {
    if (urgent) loop.execute(whileOpen(step));
    else loop.inBackground(whileOpen(step));
  }

  /** As {@link #catchUp}, for a donor. It waits the longer, the later its loop is. */
  void give(boolean urgent, Runnable step) {
    long restMillis = urgent ? 0 : catchUpRestMillis();
    if (restMillis == 0) catchUp(urgent, step);
    else after(restMillis, () -> catchUp(false, step));
  }

  long catchUpRestMillis() {
    return node.ticker(loop).catchUpRestMillis();
  }

  Runnable whileOpen(Runnable task) {
    return () -> {
      if (!closed) task.run();
    };
  }

  /** Returns a trigger: however often it is run in a turn, the task runs once at the end. */
  Runnable oncePerTurn(Runnable task) {
    return new Runnable() {
      private boolean due;
      private final Runnable fire =
          whileOpen(() -> {
            due = false;
            task.run();
          });

      @Override
      public void run() {
        if (due) return;
        due = true;
        loop.atEndOfTurn(fire);
      }
    };
  }

  /** Silences are counted in ticks, so a pause of this process is not blamed on its peers. */
  int ticks(long millis) {
    return (int) (millis / settings.heartbeatMillis());
  }

  int electionTicks() {
    return ticks(settings.electionMillis());
  }

  int longestElectionTicks() {
    return electionTicks() * 5 / 3;
  }

  /** When a request that is made now must have its outcome. */
  long requestExpiryMillis() {
    return loop.nowMillis() + settings.requestMillis();
  }

  boolean isDiskStalled() {
    return storage.stalledMillis() > settings.stallMillis();
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
  }
}
