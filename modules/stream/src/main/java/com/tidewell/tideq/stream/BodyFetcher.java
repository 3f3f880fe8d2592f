package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Gets bodies from the other replicas, checks them against the index, and stores them here. */
final class BodyFetcher {
  /**
   * What came of asking each replica once.
   *
   * @param bodies those that were fetched
   * @param missing those that were neither fetched nor found to be released
   * @param lackingNodes the nodes that answered, and do not have the missing ones
   */
  record Result(Map<BodyRef, Bytes> bodies, List<BodyRef> missing, List<Integer> lackingNodes) {}

  private final StreamContext context;
  private final Map<Long, Round> waiting = new TreeMap<>();

  /** The node that last gave a body. Asking it first avoids waiting for one that is down. */
  private int helpfulNode;

  BodyFetcher(StreamContext context) {
    this.context = context;
  }

  void fetch(List<BodyRef> wanted, long timeoutMillis, Consumer<Result> done) {
    fetch(wanted, helpfulNode, timeoutMillis, done);
  }

  /** Asks one replica after another for what is still missing, starting with this node. */
  void fetch(List<BodyRef> wanted, int firstNode, long timeoutMillis, Consumer<Result> done) {
    new Round(wanted, context.otherMembers(firstNode).iterator(), timeoutMillis, done).askNext();
  }

  void receive(int node, BodyMessage.Reply reply) {
    var round = waiting.remove(reply.id());
    if (round != null) round.take(node, reply.answers());
  }

  /** Ends every fetch with what it has. */
  void close() {
    var rounds = List.copyOf(waiting.values());
    waiting.clear();
    rounds.forEach(Round::askNext);
  }

  private final class Round {
    private final Iterator<Integer> nodes;
    private final long timeoutMillis;
    private final Consumer<Result> done;
    private final Map<BodyRef, Bytes> bodies = new HashMap<>();
    private final List<Integer> lackingNodes = new ArrayList<>();
    private List<BodyRef> missing;

    Round(
        List<BodyRef> wanted, Iterator<Integer> nodes, long timeoutMillis, Consumer<Result> done) {
      this.missing = wanted;
      this.nodes = nodes;
      this.timeoutMillis = timeoutMillis;
      this.done = done;
    }

    void askNext() {
      if (missing.isEmpty() || !nodes.hasNext() || context.isClosed()) {
        done.accept(new Result(bodies, missing, lackingNodes));
        return;
      }
      // Random, so that a reply to this node's previous process matches nothing.
      long id = context.loop().random().nextLong();
      waiting.put(id, this);
      context.send(nodes.next(), new BodyMessage.Request(id, missing));
      expireLater(id, timeoutMillis);
    }

    void take(int node, List<BodyMessage.Answer> answers) {
      if (answers.size() == missing.size()) {
        var stillMissing = new ArrayList<BodyRef>();
        for (int i = 0; i < answers.size(); i++) {
          var ref = missing.get(i);
          var answer = answers.get(i);
          if (answer.status() == BodyMessage.Status.HERE && ref.matches(answer.body())) {
            keep(ref, answer.body());
            helpfulNode = node;
          } else if (answer.status() != BodyMessage.Status.RELEASED) {
            stillMissing.add(ref);
          }
        }
        missing = stillMissing;
        lackingNodes.add(node);
      }
      askNext();
    }

    private void keep(BodyRef ref, Bytes body) {
      if (context.index().isReleased(ref.subject(), ref.sequence())) return;
      context.bodies().copy(ref.subject(), ref.sequence(), body);
      bodies.put(ref, body);
    }
  }

  /** The timer holds only the ID, so it keeps no fetched body alive. */
  private void expireLater(long id, long timeoutMillis) {
    context.later(
        timeoutMillis,
        () -> {
          var round = waiting.remove(id);
          if (round != null) round.askNext();
        });
  }
}
