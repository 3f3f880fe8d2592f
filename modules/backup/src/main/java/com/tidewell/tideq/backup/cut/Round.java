package com.tidewell.tideq.backup.cut;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Maps;
import com.tidewell.tideq.backup.archive.Manifest;
import com.tidewell.tideq.backup.cut.Protocol.Armed;
import com.tidewell.tideq.backup.cut.Protocol.Frozen;
import com.tidewell.tideq.backup.cut.Protocol.Kin;
import com.tidewell.tideq.backup.cut.Protocol.Order;
import com.tidewell.tideq.backup.cut.Protocol.Token;
import com.tidewell.tideq.backup.cut.Protocol.Uploaded;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.cluster.rpc.RpcExchange;
import com.tidewell.tideq.cluster.rpc.RpcExchange.Method;
import com.tidewell.tideq.queue.cleanup.PurgeNote;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a cut, on the catalog's leader. Each step goes to all nodes that were armed, and
 * ends before the next begins. No client's call waits for any of them. See {@link Wave}.
 *
 * <pre>
 * arm ──▶ ready ──▶ pass ──▶ confirm ──▶ compare ──▶ upload ──▶ write the manifest
 * </pre>
 */
final class Round {
  /** A node that is silent for so long is left out, which spoils the cut if others hear it. */
  private static final long ARM_MILLIS = 1_500;

  /** Longer than a barrier may take. */
  private static final long STEP_MILLIS = 4_000;

  private static final long POLL_MILLIS = 200;

  static final String FOREIGN =
      "its newest cut is not of this cluster's past. If the cluster has gone back to a cold copy, run 'tideq backup start' again. If a copy of it runs too, run 'tideq backup stop' on the copy, and 'start' on the original";

  private final int self;
  private final Session session;
  private final RpcExchange exchange;
  private final Catalog catalog;
  private final Tip tip;

  /** Takes the problem, which is empty if the cut is stored. */
  private final Consumer<String> done;

  private final SortedMap<Integer, Token> tickets = new TreeMap<>();

  private final List<PurgeNote> purges = new ArrayList<>();
  private long timeMillis;

  Round(
      int self,
      Session session,
      RpcExchange exchange,
      Catalog catalog,
      Tip tip,
      Consumer<String> done) {
    this.self = self;
    this.session = session;
    this.exchange = exchange;
    this.catalog = catalog;
    this.tip = tip;
    this.done = done;
  }

  void start(List<Integer> nodes) {
    Gather.<Integer, @Nullable Armed>all(
        nodes,
        (node, answer) ->
            exchange.ask(node, Protocol.ARM, new Token(session.terms.id()), ARM_MILLIS, answer),
        answers -> {
          var clocks = new ArrayList<Long>();
          for (int i = 0; i < nodes.size(); i++) {
            var armed = answers.get(i);
            if (armed == null || armed.ticket().equals(Token.NONE)) continue;
            tickets.put(nodes.get(i), armed.ticket());
            clocks.add(armed.wallMillis());
          }
          // By the middle clock, so that one which jumps neither misdates cuts nor expires them.
          clocks.sort(null);
          long nowMillis = clocks.isEmpty() ? 0 : clocks.get((clocks.size() - 1) / 2);
          timeMillis = Math.max(Math.max(tip.cutMillis, tip.triedMillis) + 1, nowMillis);
          askAll(
              Protocol.READY,
              _ -> askAll(Protocol.PASS, _ -> askAll(Protocol.CONFIRM, this::countShards)));
        });
  }

  private void askAll(Method<Token, Frozen> step, Consumer<SortedMap<Integer, Frozen>> next) {
    var nodes = List.copyOf(tickets.keySet());
    Gather.<Map.Entry<Integer, Token>, @Nullable Frozen>all(
        tickets.entrySet(),
        (node, answer) -> exchange.ask(node.getKey(), step, node.getValue(), STEP_MILLIS, answer),
        answers -> {
          var byNode = new TreeMap<Integer, Frozen>();
          for (int i = 0; i < nodes.size(); i++) {
            var answer = answers.get(i);
            if (answer == null || !answer.isSound()) {
              done.accept("node " + nodes.get(i) + " dropped out of the cut");
              return;
            }
            byNode.put(nodes.get(i), answer);
          }
          next.accept(byNode);
        });
  }

  /** The frozen catalog may have a shard that this node's copy has yet to hear of. */
  private void countShards(SortedMap<Integer, Frozen> byNode) {
    var _ =
        Job.<Boolean>start(session.home, job -> catalog.sync(job, () -> job.succeed(true)))
            .whenComplete((_, failure) ->
                session.home.execute(() -> {
                  if (failure != null) done.accept("the catalog does not answer");
                  else judge(byNode);
                }));
  }

  private void judge(SortedMap<Integer, Frozen> byNode) {
    String flaw = flawIn(byNode);
    if (!flaw.isEmpty()) {
      done.accept(flaw);
      return;
    }
    var orders = new TreeMap<Integer, Order>();
    byNode.forEach((node, frozen) -> {
      if (frozen.groups().isEmpty()) return;
      var previous = Maps.filterKeys(tip.parts, frozen.groups()::contains).values();
      var ticket = Invariant.present(tickets.get(node), "a ticket");
      orders.put(node, new Order(ticket, timeMillis, List.copyOf(previous)));
    });
    if (tip.isOwn) upload(orders);
    else compare(orders);
  }

  /** A restore takes the newest cut, so of two sites that share a past only one may go on. */
  private void compare(SortedMap<Integer, Order> orders) {
    Gather.<Map.Entry<Integer, Order>, @Nullable Kin>all(
        orders.entrySet(),
        (node, answer) ->
            exchange.ask(node.getKey(), Protocol.COMPARE, node.getValue(), STEP_MILLIS, answer),
        answers -> {
          var kin =
              answers.stream()
                  .filter(Objects::nonNull)
                  .flatMap(each -> each.ofParts().stream())
                  .toList();
          if (kin.size() <= lastGroup()) done.accept("a node dropped out of the cut");
          else if (kin.contains(Kinship.FOREIGN) || !kin.contains(Kinship.OWN))
            done.accept(FOREIGN);
          else upload(orders);
        });
  }

  private void upload(SortedMap<Integer, Order> orders) {
    tip.isOwn = true;
    session.hearOfCut(tip.cutMillis);
    tip.triedMillis = timeMillis;
    // A cluster that has gone back to a cold copy lacks the shards that were added since.
    tip.parts.keySet().removeIf(group -> group > lastGroup());
    Gather.<Map.Entry<Integer, Order>, String>all(
        orders.entrySet(),
        (node, problem) -> poll(node.getKey(), node.getValue(), problem),
        problems ->
            problems.stream()
                .filter(each -> !each.isEmpty())
                .findFirst()
                .ifPresentOrElse(done, this::publish));
  }

  private String flawIn(SortedMap<Integer, Frozen> byNode) {
    var leaders = ArrayListMultimap.<Integer, Integer>create();
    for (var node : byNode.entrySet()) {
      node.getValue().groups().forEach(group -> leaders.put(group, node.getKey()));
      for (int heard : node.getValue().heard()) {
        if (!byNode.containsKey(heard))
          return "node %d runs, but did not answer node %d in time".formatted(heard, self);
      }
    }
    for (int group = 0; group <= lastGroup(); group++) {
      if (leaders.get(group).size() != 1)
        return Groups.describe(Groups.shardOf(group)) + " has no steady leader";
    }
    return leaders.containsEntry(Groups.CATALOG, self) ? "" : "the catalog has a new leader";
  }

  private int lastGroup() {
    return Groups.state(catalog.topology().shards() - 1);
  }

  private void poll(int node, Order order, Consumer<String> problem) {
    exchange.ask(
        node,
        Protocol.UPLOAD,
        order,
        STEP_MILLIS,
        (@Nullable Uploaded answer) -> {
          if (answer == null || session.isOver()) {
            problem.accept("node " + node + " fell silent during its upload");
          } else if (answer.isPending()) {
            session.home.schedule(POLL_MILLIS, () -> poll(node, order, problem));
          } else {
            purges.addAll(answer.purges());
            answer.parts().forEach(part -> tip.parts.put(part.group(), part));
            problem.accept(
                answer.problem().isEmpty() ? "" : "node " + node + ": " + answer.problem());
          }
        });
  }

  private void publish() {
    var cut =
        new Manifest(
            timeMillis, List.copyOf(tip.parts.values()), tip.listedMillis, !purges.isEmpty());
    session.errands.run(
        session.home,
        () -> {
          session.archive.add(cut, purges);
          return true;
        },
        _ -> {
          tip.cutMillis = timeMillis;
          tip.listedMillis = cut.listedMillis();
          done.accept("");
        },
        done);
  }
}
