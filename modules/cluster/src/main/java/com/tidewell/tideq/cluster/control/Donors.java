package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.rpc.Exchange;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Finds the copy to restore the catalog from. The survivor's own may be too old to name the nodes
 * that have better ones, so whoever accepts the loss first tells it of the best that it has seen.
 */
final class Donors {
  /** For so long a worse copy than the recommended one will not do. Its node may have died. */
  private static final long INSIST_MILLIS = 15_000;

  private static final long ANSWER_MILLIS = 5_000;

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

  private record Recommendation(Address holder, long revision) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.value(holder).number(revision);
    }

    static Recommendation decode(Decoder in) {
      return new Recommendation(Address.decode(in), in.number());
    }
  }

  private static final Exchange.Method<Encodable, Acquaintances> INTRODUCE =
      new Exchange.Method<>(
          21, _ -> Orders.NOTHING, in -> new Acquaintances(in.list(Address::decode)));

  private static final Exchange.Method<Recommendation, Encodable> RECOMMEND =
      new Exchange.Method<>(20, Recommendation::decode, _ -> Orders.NOTHING);

  private final Control control;
  private final Topology topology;

  /** When each revision was last recommended. An order that comes late displaces no better one. */
  private final NavigableMap<Long, Long> recommended = new TreeMap<>();

  Donors(Control control, Topology topology) {
    this.control = control;
    this.topology = topology;
  }

  void serveOn(Exchange exchange) {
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
          recommended.put(order.revision, control.home().nowMillis());
          answer.accept(Orders.NOTHING);
        });
  }

  /**
   * Surveys every node that any node in sight has heard of. This node's copy may be older than some
   * joins, and only those nodes may have a newer one.
   */
  void surveyEveryone(Job<?> job, Consumer<Survey> next) {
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
          var best = survey.newestCopy().orElse(null);
          var peer = best == null ? null : nodes.get(best.node());
          if (best == null || peer == null) {
            next.accept(survey);
            return;
          }
          control.order(
              job,
              survivor,
              RECOMMEND,
              new Recommendation(new Address(best.node(), peer), best.restorableRevision()),
              ANSWER_MILLIS,
              answer -> {
                if (answer == null) job.refuse(Refusal.UNAVAILABLE);
                else next.accept(survey);
              });
        });
  }

  /**
   * Gives the report of the best donor, or runs the other task if none will do yet. An empty
   * catalog never does: every node would drop its replicas.
   *
   * @param ownRevision that of the catalog as it has survived
   */
  void choose(Job<?> job, long ownRevision, Consumer<Report> chosen, Runnable none) {
    control.survey(
        job,
        topology.acquaintances().keySet(),
        survey -> {
          long now = control.home().nowMillis();
          recommended.values().removeIf(millis -> now - millis >= INSIST_MILLIS);
          long least = Math.max(1, recommended.isEmpty() ? 0 : recommended.lastKey());
          survey
              .newestCopy()
              .filter(donor -> Math.max(donor.restorableRevision(), ownRevision) >= least)
              .ifPresentOrElse(chosen, none);
        });
  }
}
