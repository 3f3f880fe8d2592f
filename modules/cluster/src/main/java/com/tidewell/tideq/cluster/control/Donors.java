package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.rpc.Exchange;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Finds the copy to restore the catalog from. The survivor's own may be too old to name the nodes
 * that have better ones, so whoever accepts the loss first tells it of the best that it has seen.
 */
final class Donors {
  /** For so long a worse copy than the recommended one will not do. Its node may have died. */
  private static final long INSIST_MILLIS = 15_000;

  private static final long ANSWER_MILLIS = 5_000;

  private record Recommendation(Member node, long revision) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.value(node).number(revision);
    }

    static Recommendation decode(Decoder in) {
      return new Recommendation(Member.decode(in), in.number());
    }
  }

  private static final Exchange.Method<Recommendation, Encodable> RECOMMEND =
      new Exchange.Method<>(20, Recommendation::decode, _ -> Orders.NOTHING);

  private final Control control;
  private final Topology topology;
  private long recommendedRevision;
  private long recommendedMillis;

  Donors(Control control, Topology topology) {
    this.control = control;
    this.topology = topology;
  }

  void serveOn(Exchange exchange) {
    exchange.serve(
        RECOMMEND,
        (_, order, answer) -> {
          topology.hearOf(order.node.id(), order.node.peer());
          recommendedRevision = order.revision;
          recommendedMillis = control.home().nowMillis();
          answer.accept(Orders.NOTHING);
        });
  }

  /**
   * Goes on once the survivor knows of the best copy that this node can find. Every node that is
   * not gone must answer: those in sight may all have borrowed one old copy.
   */
  void recommendTo(Job<?> job, int survivor, Set<Integer> goneNodes, Runnable next) {
    control.surveyAll(
        job,
        survey -> {
          var silent =
              topology.members().stream()
                  .map(Member::id)
                  .filter(node -> !survey.isUp(node) && !goneNodes.contains(node))
                  .toList();
          if (!silent.isEmpty()) {
            job.reject(
                "Nodes %s do not answer, and may have a newer copy of the catalog. Start them, or name them as gone.",
                silent);
            return;
          }
          var best = survey.newestCopy().orElse(null);
          var holder = best == null ? null : topology.member(best.node());
          if (best == null || holder == null) {
            next.run();
            return;
          }
          control.order(
              job,
              survivor,
              RECOMMEND,
              new Recommendation(holder, best.restorableRevision()),
              ANSWER_MILLIS,
              answer -> {
                if (answer == null) job.refuse(Refusal.UNAVAILABLE);
                else next.run();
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
    var nodes = new TreeSet<>(topology.strangers());
    topology.members().forEach(member -> nodes.add(member.id()));
    control.survey(
        job,
        nodes,
        survey -> {
          boolean insists = control.home().nowMillis() - recommendedMillis < INSIST_MILLIS;
          long least = Math.max(1, insists ? recommendedRevision : 0);
          survey
              .newestCopy()
              .filter(donor -> Math.max(donor.restorableRevision(), ownRevision) >= least)
              .ifPresentOrElse(chosen, none);
        });
  }
}
