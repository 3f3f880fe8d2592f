package com.tidewell.tideq.raft;

import static com.tidewell.tideq.raft.Trio.GROUP;

import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.raft.Message.Ack;
import com.tidewell.tideq.raft.Message.Heartbeat;
import com.tidewell.tideq.raft.Message.Vote;
import com.tidewell.tideq.raft.Message.VoteRequest;
import com.tidewell.tideq.simkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One real replica on node 1. Nodes 2 and 3 say only what the test tells them to. */
final class Puppets {
  static final int REAL = 1;

  final SimulatedNodes<SimulatedNodes.Node> nodes;
  final Simulation simulation;
  Ledger ledger;

  private final Map<Integer, List<Message>> heard =
      Map.of(2, new ArrayList<>(), 3, new ArrayList<>());

  Puppets(long seed) {
    nodes =
        new SimulatedNodes<>(
            seed,
            3,
            node -> {
              if (node.id() == REAL) ledger = new Ledger(node.host(GROUP));
              else
                node.peers()
                    .listen(
                        Ports.raft(GROUP), (_, in) -> heard.get(node.id()).add(Message.decode(in)));
              return node;
            });
    simulation = nodes.simulation();
    simulation.runFor(5);
  }

  static Entry entry(long index, long term, long value) {
    return new Entry(index, term, 0, Entry.Kind.COMMAND, 0, Ledger.command(value, 0));
  }

  /** Sends the message, and gives the real replica a moment to act on it. */
  void say(int puppet, Message message) {
    nodes.get(puppet).peers().send(REAL, Ports.raft(GROUP), message);
    simulation.runFor(5);
  }

  <M extends Message> List<M> heard(int puppet, Class<M> kind) {
    return heard.get(puppet).stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** Node 2 votes until the real replica leads. */
  void electReal() {
    while (ledger.replica.leader() != REAL) {
      heard.get(2).clear();
      simulation.runUntil(() -> !heard(2, VoteRequest.class).isEmpty());
      for (int stage = 0; stage < 2; stage++) {
        var request = heard(2, VoteRequest.class).getLast();
        say(2, new Vote(request.term(), request.nonce(), Trust.TRUSTED));
      }
    }
  }

  /** Confirms the newest heartbeat, and claims to have synced that much. */
  void acknowledge(int puppet, Trust trust, long synced) {
    var heartbeat = heard(puppet, Heartbeat.class).getLast();
    say(
        puppet,
        new Ack(
            heartbeat.term(),
            puppet,
            trust,
            heartbeat.round(),
            synced,
            synced,
            Long.MAX_VALUE,
            false));
  }

  void powerCutAndRestart() {
    nodes.powerCut(REAL);
    nodes.disk(REAL).stall(0);
    nodes.restart(REAL);
  }
}
