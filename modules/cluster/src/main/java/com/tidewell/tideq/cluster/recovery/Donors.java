package com.tidewell.tideq.cluster.recovery;

import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.CopyStamp;
import com.tidewell.tideq.cluster.catalog.Restoration;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.control.Control;
import com.tidewell.tideq.cluster.control.Orders;
import com.tidewell.tideq.cluster.control.Survey;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.cluster.rpc.RpcExchange;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Finds the copy to restore the catalog from. The survivor's own may be too old to name the nodes
 * that have better ones, so whoever accepts the loss first tells it of the best that it has seen.
 */
public final class Donors {
  /** For so long a worse copy than the recommended one will not do. Its node may have died. */
  private static final long INSIST_MILLIS = 15_000;

  private static final long ANSWER_MILLIS = 5_000;
  private static final long DESCRIBE_MILLIS = 1_500;

  private record Address(int node, String peer) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.number(node).text(peer);
    }

    static Address decode(Decoder in) {
      return new Address(in.smallNumber(), in.text());
    }
  }

  private record Acquaintances(List<Address> nodes) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.list(nodes);
    }
  }

  private record Recommendation(Address holder, CopyStamp copy) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.value(holder).value(copy);
    }

    static Recommendation decode(Decoder in) {
      return new Recommendation(Address.decode(in), CopyStamp.decode(in));
    }
  }

  private static final RpcExchange.Method<Encodable, Acquaintances> INTRODUCE =
      new RpcExchange.Method<>(
          21, _ -> Orders.NOTHING, in -> new Acquaintances(in.list(Address::decode)));

  private static final RpcExchange.Method<Recommendation, Encodable> RECOMMEND =
      new RpcExchange.Method<>(30, Recommendation::decode, _ -> Orders.NOTHING);
  private static final RpcExchange.Method<Encodable, CopyStamp> DESCRIBE_COPY =
      new RpcExchange.Method<>(31, _ -> Orders.NOTHING, CopyStamp::decode);

  private final Control control;
  private final Catalog catalog;
  private final Topology topology;

  /** When each copy was last recommended. An order that comes late displaces no better one. */
  private final Map<CopyStamp, Long> recommended = new LinkedHashMap<>();

  public Donors(Control control, Catalog catalog) {
    this.control = control;
    this.catalog = catalog;
    topology = catalog.topology();
  }

  public void serveOn(RpcExchange exchange) {
    exchange.serve(DESCRIBE_COPY, (_, _, answer) -> answer.accept(catalog.copyStamp()));
    exchange.serve(
        INTRODUCE,
        (_, _, answer) ->
            answer.accept(
                new Acquaintances(
                    topology.acquaintances().entrySet().stream()
                        .map(each -> new Address(each.getKey(), each.getValue()))
                        .toList())));
    exchange.serve(
        RECOMMEND,
        (_, order, answer) -> {
          topology.hearOf(order.holder.node, order.holder.peer);
          recommended.put(order.copy, control.home().nowMillis());
          answer.accept(Orders.NOTHING);
        });
  }

  /**
   * Surveys every node that any node in sight has heard of. This node's copy may be older than some
   * joins, and only those nodes may have a newer one.
   */
  private void surveyEveryone(Job<?> job, Consumer<Survey> next) {
    var nodes = topology.acquaintances().keySet();
    control.survey(
        job,
        nodes,
        survey ->
            Gather.<Integer, Boolean>all(
                survey.up(),
                (node, done) -> learnFrom(job, node, done),
                answered -> {
                  if (answered.contains(false)) job.refuse(Refusal.UNAVAILABLE);
                  else if (nodes.containsAll(topology.acquaintances().keySet()))
                    next.accept(survey);
                  else surveyEveryone(job, next);
                }));
  }

  private void learnFrom(Job<?> job, int node, Consumer<Boolean> answered) {
    control.order(
        job,
        node,
        INTRODUCE,
        Orders.NOTHING,
        ANSWER_MILLIS,
        known -> {
          if (known != null) known.nodes.forEach(each -> topology.hearOf(each.node, each.peer));
          answered.accept(known != null);
        });
  }

  /**
   * Goes on once the survivor knows of the best copy that this node can find. Every node that is
   * not gone must answer: those in sight may all have borrowed one old copy.
   */
  void recommendTo(Job<?> job, int survivor, Set<Integer> goneNodes, Consumer<Survey> next) {
    surveyEveryone(
        job,
        survey -> {
          var nodes = topology.acquaintances();
          var silent =
              nodes.keySet().stream()
                  .filter(node -> !survey.isUp(node) && !goneNodes.contains(node))
                  .toList();
          if (!silent.isEmpty()) {
            job.reject(
                "Nodes %s do not answer, and may have a newer copy of the catalog. Start them, or name them as gone.",
                silent);
            return;
          }
          describeCopies(
              job,
              survey.up(),
              copies -> {
                if (copies.size() < survey.up().size()) job.refuse(Refusal.UNAVAILABLE);
                else recommend(job, survivor, copies, () -> next.accept(survey));
              });
        });
  }

  private void recommend(
      Job<?> job, int survivor, SortedMap<Integer, CopyStamp> copies, Runnable next) {
    int best = CopyStamp.bestOf(copies);
    var copy = copies.get(best);
    var peer = topology.peerAddress(best);
    if (copy == null || peer == null) {
      next.run();
      return;
    }
    control.order(
        job,
        survivor,
        RECOMMEND,
        new Recommendation(new Address(best, peer), copy),
        ANSWER_MILLIS,
        answer -> {
          if (answer == null) job.refuse(Refusal.UNAVAILABLE);
          else next.run();
        });
  }

  /** Gives the node with the best copy among those that are up, or this one if none is whole. */
  void findBest(Job<?> job, IntConsumer next) {
    surveyEveryone(
        job,
        survey ->
            describeCopies(
                job,
                survey.up(),
                copies -> {
                  int best = CopyStamp.bestOf(copies);
                  next.accept(best == 0 ? control.self() : best);
                }));
  }

  /** Tries the restoration once, with the copies that are in sight. */
  public void restore(Job<?> job, Restoration restoration, Runnable done) {
    describeCopies(
        job,
        topology.acquaintances().keySet(),
        copies -> {
          long now = control.home().nowMillis();
          recommended.values().removeIf(millis -> now - millis >= INSIST_MILLIS);
          restoration.run(copies, recommended.keySet(), done);
        });
  }

  /** Leaves out the nodes that do not answer. */
  private void describeCopies(
      Job<?> job, Collection<Integer> nodes, Consumer<SortedMap<Integer, CopyStamp>> next) {
    var copies = new TreeMap<Integer, CopyStamp>();
    Gather.<Integer, Boolean>all(
        nodes,
        (node, done) ->
            control.order(
                job,
                node,
                DESCRIBE_COPY,
                Orders.NOTHING,
                DESCRIBE_MILLIS,
                copy -> {
                  if (copy != null) copies.put(node, copy);
                  done.accept(true);
                }),
        _ -> next.accept(copies));
  }
}
