package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.rpc.RpcExchange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * The catalog replica that this node talks to. Any will do, since followers pass writes and
 * barriers on to their leader; so a node keeps one for as long as it answers, and the load spreads.
 */
final class Contact {
  static final RpcExchange.Method<Question, Answer> METHOD =
      new RpcExchange.Method<>(1, Question::decode, Answer::decode);

  private static final long RETRY_MILLIS = 50;

  /** The most that a barrier or a write is waited for, on slow links. */
  private static final long LONGEST_MILLIS = 4_000;

  /** Longer than an election. */
  private static final long AWAY_MILLIS = 2_000;

  interface Listener {
    /** Another node has become the contact. */
    void changed();

    /** A node that could not help has a copy at that revision. */
    void offered(int node, long copyRevision);
  }

  private final int self;
  private final Loop loop;
  private final Enrolment enrolment;
  private final Topology topology;
  private final Listener listener;
  private final ArrayDeque<Integer> untried = new ArrayDeque<>();

  /** Who has been tried since one last answered. */
  private final Set<Integer> tried = new HashSet<>();

  private int node;

  /** How long the last barrier or write took. */
  private long roundMillis;

  /** Whether one has failed since any last answered, and when the first did. */
  private boolean failing;

  private long failedMillis;

  Contact(int self, Loop loop, Enrolment enrolment, Topology topology, Listener listener) {
    this.self = self;
    this.loop = loop;
    this.enrolment = enrolment;
    this.topology = topology;
    this.listener = listener;
  }

  /**
   * If this one does not help, another becomes the contact, and {@code failed} runs a little later.
   */
  void ask(Question question, long timeoutMillis, Consumer<Answer> answered, Runnable failed) {
    if (node == 0) node = next();
    int asked = node;
    long askedMillis = loop.nowMillis();
    boolean timed = !(question instanceof Question.Poll);
    long patienceMillis =
        timed ? Math.clamp(2 * roundMillis, timeoutMillis, LONGEST_MILLIS) : timeoutMillis;
    var open = new AtomicBoolean(true);
    Runnable giveUp =
        () -> {
          if (!open.getAndSet(false)) return;
          loop.schedule(
              RETRY_MILLIS,
              () -> {
                leave(asked);
                failed.run();
              });
        };
    var timer = loop.schedule(patienceMillis, giveUp);
    enrolment.ask(
        asked,
        question,
        Math.max(patienceMillis, LONGEST_MILLIS),
        answer -> {
          timer.cancel();
          // An answer that comes too late still says how long to wait for the next.
          if (timed && answer instanceof Answer.Timed) roundMillis = loop.nowMillis() - askedMillis;
          if (!open.get()) {
            if (asked == self && answer instanceof Answer.Timed) returnHome();
            return;
          }
          if (answer == null || answer instanceof Answer.Elsewhere) {
            if (answer instanceof Answer.Elsewhere(var replicas, long copyRevision)) {
              hearOf(replicas);
              listener.offered(asked, copyRevision);
            }
            giveUp.run();
          } else {
            failing = false;
            untried.clear();
            tried.clear();
            answered.accept(answer);
          }
        });
  }

  /** Whether no replica has helped for a while. */
  boolean isAway() {
    return failing && loop.nowMillis() - failedMillis > AWAY_MILLIS;
  }

  private void hearOf(List<Member> replicas) {
    for (var replica : replicas) {
      topology.hearOf(replica.id(), replica.peer());
      if (!tried.contains(replica.id()) && !untried.contains(replica.id()))
        untried.addFirst(replica.id());
    }
  }

  /** This node's own replica was only slow, and any other is two hops further. */
  private void returnHome() {
    if (node == self) return;
    node = self;
    listener.changed();
  }

  private void leave(int failed) {
    if (node != failed) return;
    if (!failing) failedMillis = loop.nowMillis();
    failing = true;
    tried.add(failed);
    node = next();
    listener.changed();
  }

  /**
   * The replicas in turn, and then some other node, in case the catalog has moved without this one
   * hearing of it.
   */
  private int next() {
    if (untried.isEmpty()) {
      var replicas = new ArrayList<>(topology.placement(Groups.CATALOG_SHARD).replicas());
      Collections.rotate(replicas, replicas.contains(self) ? -replicas.indexOf(self) : self);
      var others = topology.strangers();
      if (others.isEmpty())
        others =
            topology.members().stream()
                .map(Member::id)
                .filter(id -> !replicas.contains(id))
                .toList();
      if (tried.containsAll(replicas)) tried.clear();
      if (!others.isEmpty()) replicas.add(others.get(loop.random().nextInt(others.size())));
      replicas.stream()
          .filter(replica -> !tried.contains(replica))
          .distinct()
          .forEach(untried::add);
    }
    return untried.remove();
  }
}
