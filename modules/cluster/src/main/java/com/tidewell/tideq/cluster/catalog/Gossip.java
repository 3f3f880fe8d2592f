package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.rpc.RpcExchange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Spreads changes of keys, tenants and nodes without the catalog. Nodes tell each other the latest
 * that they know of, and one that has missed it borrows the other's copy. While the catalog is away
 * it does so for any change, since shards refuse its old routes.
 */
final class Gossip {
  private static final long ROUND_MILLIS = 1_000;
  private static final int NODES_PER_ROUND = 4;

  /** How long a starting node gives the catalog, which may be electing its leader. */
  private static final long SHORTEST_CANVASS_MILLIS = 1_500;

  /** How long it waits for a peer that neither answers nor refuses the link. */
  private static final long ANSWER_MILLIS = 5_000;

  private static final long CANVASS_STEP_MILLIS = 250;
  private static final long CONFIRM_MILLIS = 3_000;
  private static final long FIRST_LOOK_MILLIS = 10;

  /** Besides its neighbours and the catalog's replicas. */
  private static final int OTHERS_CANVASSED = 16;

  private record News(long accessRevision, long wholeRevision) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.number(accessRevision).number(wholeRevision);
    }

    static News decode(Decoder in) {
      return new News(in.number(), in.number());
    }
  }

  private static final RpcExchange.Method<News, News> METHOD =
      new RpcExchange.Method<>(2, News::decode, News::decode);

  private final int self;
  private final Loop loop;
  private final RpcExchange exchange;
  private final Topology topology;
  private final CatalogCopy copy;
  private final Contact contact;
  private final Borrowing borrowing;
  private final ArrayDeque<Integer> turns = new ArrayDeque<>();

  /** In this round. */
  private final Set<Integer> informed = new TreeSet<>();

  /** The latest change that this node has heard of while its copy lacked it, and when. */
  private long missed;

  private long missedMillis;
  private @Nullable Runnable afterCanvass;

  /** The nodes of the canvass that have not answered, refused or run out of time. */
  private final Set<Integer> silent = new TreeSet<>();

  Gossip(
      int self,
      Loop loop,
      RpcExchange exchange,
      Topology topology,
      CatalogCopy copy,
      Contact contact,
      Borrowing borrowing) {
    this.contact = contact;
    this.self = self;
    this.loop = loop;
    this.exchange = exchange;
    this.topology = topology;
    this.copy = copy;
    this.borrowing = borrowing;
  }

  void start() {
    exchange.serve(
        METHOD,
        (node, news, answer) -> {
          answer.accept(news());
          hear(node, news);
        });
    loop.onNextBeat(ROUND_MILLIS, this::round);
  }

  private News news() {
    return new News(copy.accessRevision(), copy.wholeRevision());
  }

  private void hear(int node, News news) {
    hear(node, news.accessRevision);
    boolean needsAnyChange = contact.isAway() || informed.contains(node);
    if (needsAnyChange && copy.isOlderThan(news.wholeRevision)) borrowing.borrowFrom(node);
  }

  /** That node's copy is whole, and its latest change of access has that revision. */
  void hear(int node, long accessRevision) {
    if (accessRevision <= copy.revision()) return;
    missed = Math.max(missed, accessRevision);
    missedMillis = loop.nowMillis();
    borrowing.borrowFrom(node);
  }

  /** A node that could not answer for the catalog has a whole copy at that revision, or 0. */
  void offer(int node, long copyRevision) {
    if (copyRevision <= copy.revision()) return;
    if (copy.isBlank()) borrowing.borrowFrom(node);
    else ask(node);
  }

  void inform(int node) {
    if (informed.add(node)) ask(node);
  }

  /** Gives the members, other than those, that have not shown a copy of that revision in time. */
  void confirm(long revision, Set<Integer> excused, Consumer<List<Integer>> done) {
    var behind = new TreeSet<>(topology.members().stream().map(Member::id).toList());
    behind.removeIf(node -> node == self || excused.contains(node));
    confirm(revision, behind, loop.nowMillis() + CONFIRM_MILLIS, FIRST_LOOK_MILLIS, done);
  }

  private void confirm(
      long revision,
      Set<Integer> behind,
      long endMillis,
      long pauseMillis,
      Consumer<List<Integer>> done) {
    if (behind.isEmpty() || loop.nowMillis() >= endMillis) {
      done.accept(List.copyOf(behind));
      return;
    }
    for (int node : List.copyOf(behind)) {
      ask(
          node,
          news -> {
            if (Math.max(news.accessRevision, news.wholeRevision) >= revision) behind.remove(node);
          });
    }
    long next = Math.min(2 * pauseMillis, CANVASS_STEP_MILLIS);
    loop.schedule(pauseMillis, () -> confirm(revision, behind, endMillis, next, done));
  }

  private void ask(int node) {
    ask(node, _ -> {});
  }

  private void ask(int node, Consumer<News> answered) {
    if (node == self) return;
    exchange.ask(
        node,
        METHOD,
        news(),
        ANSWER_MILLIS,
        news -> {
          silent.remove(node);
          if (news == null) return;
          hear(node, news);
          answered.accept(news);
        });
  }

  /** Asks around for a while, and goes on once no peer that answers knows of a later change. */
  void canvass(Runnable done) {
    var nodes = neighbours();
    nodes.addAll(topology.placement(Groups.CATALOG_SHARD).replicas());
    nodes.addAll(someMembers(OTHERS_CANVASSED));
    nodes.remove(self);
    silent.addAll(nodes);
    long endMillis = loop.nowMillis() + SHORTEST_CANVASS_MILLIS;
    afterCanvass = done;
    loop.schedule(CANVASS_STEP_MILLIS, () -> canvass(nodes, endMillis));
  }

  /**
   * Ends the canvass early, unless a peer knows more than the catalog that has answered: replicas
   * that were given up can form one.
   */
  void shortenCanvass() {
    if (!canCatchUp(loop.nowMillis())) finishCanvass();
  }

  private void finishCanvass() {
    var done = afterCanvass;
    afterCanvass = null;
    if (done != null) done.run();
  }

  private void canvass(Set<Integer> nodes, long endMillis) {
    if (afterCanvass == null) return;
    long now = loop.nowMillis();
    if (now >= endMillis && silent.isEmpty() && !canCatchUp(now)) {
      finishCanvass();
      return;
    }
    nodes.forEach(this::ask);
    loop.schedule(CANVASS_STEP_MILLIS, () -> canvass(nodes, endMillis));
  }

  private boolean canCatchUp(long now) {
    return missed > copy.revision()
        && now < missedMillis + ANSWER_MILLIS
        && copy.isOlderThan(missed)
        && borrowing.isPossible();
  }

  private void round() {
    informed.clear();
    if (turns.isEmpty()) turns.addAll(neighbours());
    if (turns.isEmpty()) turns.addAll(someMembers(NODES_PER_ROUND));
    for (int i = 0; i < NODES_PER_ROUND && !turns.isEmpty(); i++) ask(turns.remove());
    loop.onNextBeat(ROUND_MILLIS, this::round);
  }

  /** The nodes that share a shard with this one. They have links for their heartbeats anyway. */
  private Set<Integer> neighbours() {
    var nodes = new TreeSet<Integer>();
    for (int shard : topology.shardsOn(self)) nodes.addAll(topology.placement(shard).hosts());
    nodes.remove(self);
    return nodes;
  }

  private List<Integer> someMembers(int count) {
    var ids = new ArrayList<>(topology.members().stream().map(Member::id).toList());
    Collections.shuffle(ids, loop.random());
    return ids.subList(0, Math.min(count, ids.size()));
  }
}
