package com.tidewell.tideq.raft;

import static com.tidewell.tideq.raft.Trio.GROUP;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.raft.log.LogClock;
import com.tidewell.tideq.raft.log.LogEntry;
import com.tidewell.tideq.raft.message.Ack;
import com.tidewell.tideq.raft.message.Append;
import com.tidewell.tideq.raft.message.Message;
import com.tidewell.tideq.raft.message.Message.Heartbeat;
import com.tidewell.tideq.raft.message.Message.Vote;
import com.tidewell.tideq.raft.message.Message.VoteRequest;
import com.tidewell.tideq.raft.recovery.Trust;
import com.tidewell.tideq.raft.replica.Scratch;
import com.tidewell.tideq.simkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One real replica on node 1. Nodes 2 and 3 answer its roll call, and say what they are told. */
public final class Puppets {
  public static final int REAL = 1;

  public final SimulatedNodes<SimulatedNodes.Node> nodes;
  public final Simulation simulation;
  public Ledger ledger;

  private final Map<Integer, List<Message>> heard =
      Map.of(2, new ArrayList<>(), 3, new ArrayList<>());

  public Puppets(long seed) {
    nodes =
        new SimulatedNodes<>(
            seed,
            3,
            node -> {
              if (node.id() == REAL) ledger = new Ledger(node.host(GROUP));
              else node.peers().listen(Ports.raft(GROUP), (_, in) -> hear(node, decode(in)));
              return node;
            });
    simulation = nodes.simulation();
    simulation.runFor(5);
  }

  /** A message that nothing reuses. */
  public static Message decode(Decoder in) {
    return Message.decode(in, newScratch());
  }

  /** One entry of that term for each value. */
  public static Append append(
      long term, long previousIndex, long previousTerm, long commit, long... values) {
    return appendAt(0, term, previousIndex, previousTerm, commit, values);
  }

  public static Append appendAt(
      long timeMillis,
      long term,
      long previousIndex,
      long previousTerm,
      long commit,
      long... values) {
    var scratch = newScratch();
    var append = scratch.appendOut.set(term, previousIndex, previousTerm, commit);
    for (long value : values) {
      var entry = new LogEntry();
      entry.previousTerm = append.entries.isEmpty() ? previousTerm : term;
      entry.index = previousIndex + append.entries.size() + 1;
      entry.term = term;
      entry.timeMillis = timeMillis;
      entry.commit = commit;
      entry.encode(new Decoder(Ledger.command(value, 0).toBytes()), scratch);
      append.entries.add(entry.encoded());
    }
    return append;
  }

  static Ack ack(Heartbeat heartbeat, int puppet, Trust trust, long synced) {
    var ack = new Ack();
    ack.term = heartbeat.term();
    ack.incarnation = puppet;
    ack.trust = trust;
    ack.round = heartbeat.round();
    ack.agreed = synced;
    ack.synced = synced;
    ack.roomBytes = Long.MAX_VALUE;
    return ack;
  }

  /** Sends the message, and gives the real replica a moment to act on it. */
  public void say(int puppet, Message message) {
    nodes.get(puppet).peers().send(REAL, Ports.raft(GROUP), message);
    simulation.runFor(5);
  }

  public <M extends Message> List<M> heard(int puppet, Class<M> kind) {
    return heard.get(puppet).stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** Node 2 votes until the real replica leads. */
  public void electReal() {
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
  public void acknowledge(int puppet, Trust trust, long synced) {
    say(puppet, ack(heard(puppet, Heartbeat.class).getLast(), puppet, trust, synced));
  }

  /** The replica counts at once, as if on an operator's word. */
  void powerCutAndRestart() {
    nodes.disk(REAL).setNeverGoesBack(true);
    nodes.powerCut(REAL);
    nodes.disk(REAL).stall(0);
    nodes.restart(REAL);
  }

  private void hear(SimulatedNodes.Node puppet, Message message) {
    heard.get(puppet.id()).add(message);
    if (message instanceof Message.Hail)
      puppet
          .peers()
          .send(
              REAL,
              Ports.raft(GROUP),
              new Message.Present(0, 0, 0, Trust.TRUSTED, LogClock.Reading.NONE));
  }

  private static Scratch newScratch() {
    return new Scratch(RaftSettings.defaults());
  }
}
