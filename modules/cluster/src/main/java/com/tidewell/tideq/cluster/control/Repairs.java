package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.ClusterStatus.NodeStatus;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.queue.recovery.Discarded;
import com.tidewell.tideq.raft.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * What an operator can do about a shard that may be damaged. Each starts from a survey of its
 * replicas.
 */
final class Repairs {
  private static final long ANSWER_MILLIS = 5_000;
  private static final long POLL_MILLIS = 200;

  /** A replica that is silent for this many polls in a row goes unchecked. */
  private static final int SILENT_POLLS = 3;

  private final Loop loop;
  private final Catalog catalog;
  private final Control control;

  Repairs(Loop loop, Catalog catalog, Control control) {
    this.loop = loop;
    this.catalog = catalog;
    this.control = control;
  }

  /** The survey must show a leader for each group. */
  void verify(Job<List<Admin.Comparison>> job, int shard, Survey survey) {
    Gather.<Integer, Admin.Comparison>all(
        Groups.of(shard),
        (group, done) ->
            control.order(
                job,
                Invariant.present(survey.leader(group), "the leader").node(),
                Orders.VERIFY,
                new Orders.ForGroup(group),
                Admin.VERIFY_MILLIS,
                answer -> {
                  var verdict = (answer == null ? Orders.Compared.NOT_AT_ALL : answer).verdict();
                  if (group == Groups.stream(shard)) checkBodies(job, shard, verdict, done);
                  else done.accept(comparison(group, verdict, List.of()));
                }),
        comparisons ->
            job.succeed(
                comparisons.stream()
                    .sorted(Comparator.comparing(Admin.Comparison::group))
                    .toList()));
  }

  /** The hashes cover the index alone, so a stream's replica is equal only if it has the bodies. */
  private void checkBodies(Job<?> job, int shard, Verdict hashes, Consumer<Admin.Comparison> done) {
    var order = new Orders.CheckBodies(shard, Orders.CheckBodies.newTicket(loop));
    Gather.<Integer, Optional<Admin.BodyCheck>>all(
        hashes.equal(),
        (node, result) -> pollBodies(job, node, order, 0, result),
        results -> {
          var checks = results.stream().flatMap(Optional::stream).toList();
          var equal = new ArrayList<Integer>();
          var different = new TreeSet<>(hashes.different());
          var unchecked = new TreeSet<>(hashes.unchecked());
          unchecked.addAll(hashes.equal());
          for (var check : checks) {
            unchecked.remove(check.node());
            (check.missing() == 0 ? equal : different).add(check.node());
          }
          var verdict =
              new Verdict(hashes.index(), equal, List.copyOf(different), List.copyOf(unchecked));
          done.accept(comparison(Groups.stream(shard), verdict, checks));
        });
  }

  private void pollBodies(
      Job<?> job,
      int node,
      Orders.CheckBodies order,
      int silentPolls,
      Consumer<Optional<Admin.BodyCheck>> done) {
    control.order(
        job,
        node,
        Orders.CHECK_BODIES,
        order,
        ANSWER_MILLIS,
        answer -> {
          var checked = answer == null ? null : answer.checked();
          int silent = answer == null ? silentPolls + 1 : 0;
          if (answer != null && checked != null) {
            var health = answer.health();
            done.accept(
                Optional.of(
                    new Admin.BodyCheck(
                        node,
                        checked.bodies(),
                        checked.badBodies(),
                        health.missing(),
                        health.lost())));
          } else if (silent == SILENT_POLLS
              || !catalog.topology().placement(order.shard()).hosts().contains(node)) {
            done.accept(Optional.empty());
          } else {
            loop.schedule(POLL_MILLIS, () -> pollBodies(job, node, order, silent, done));
          }
        });
  }

  private static Admin.Comparison comparison(
      int group, Verdict verdict, List<Admin.BodyCheck> bodies) {
    return new Admin.Comparison(
        Groups.kind(group),
        verdict.index(),
        verdict.equal(),
        verdict.different(),
        verdict.unchecked(),
        bodies);
  }

  void deleteLost(Job<Long> job, int shard, Survey survey) {
    if (shard == Groups.CATALOG_SHARD) job.reject("The catalog holds no messages.");
    else deleteLost(job, shard, survey, 0);
  }

  /** Follows the lead as it moves. Each order is dated as the job, and so lapses with it. */
  private void deleteLost(Job<Long> job, int shard, Survey survey, long deletedBefore) {
    if (!survey.isLed(shard)) {
      deleteLostLater(job, shard, deletedBefore);
      return;
    }
    int leader = Invariant.present(survey.leader(Groups.state(shard)), "the leader").node();
    control.order(
        job,
        leader,
        Orders.DELETE_LOST,
        new Orders.DeleteLost(shard, survey.momentOf(leader).minus(ageMillis(job))),
        Job.PATIENCE_MILLIS,
        answer -> {
          var outcome = Objects.requireNonNullElse(answer, Discarded.IN_DOUBT);
          long deleted = deletedBefore + outcome.messages();
          switch (outcome.ending()) {
            case FINISHED -> job.succeed(deleted);
            case INTERRUPTED -> deleteLostLater(job, shard, deleted);
            case IN_DOUBT -> job.refuse(Refusal.UNAVAILABLE);
          }
        });
  }

  private void deleteLostLater(Job<Long> job, int shard, long deleted) {
    // An attempt that is begun now might not end in time, and would leave the operator in doubt.
    if (ageMillis(job) > job.millisLeft()) {
      job.refuse(Refusal.UNAVAILABLE);
      return;
    }
    Runnable again =
        () ->
            control.surveyAroundCuts(
                job,
                catalog.topology().placement(shard).hosts(),
                survey -> deleteLost(job, shard, survey, deleted));
    loop.schedule(POLL_MILLIS, () -> job.resume(again));
  }

  private long ageMillis(Job<?> job) {
    return loop.clusterClock().nowMillis() - job.startMillis();
  }

  void vouch(Job<Long> job, int node, Survey survey) {
    long waiting = survey.vital(node, NodeStatus.UNPROVEN);
    if (!survey.isUp(node)) {
      job.reject("Node %d does not answer. Start it first.", node);
    } else if (waiting == 0) {
      job.succeed(0L);
    } else if (survey.vital(node, NodeStatus.DISK_WENT_BACK) > 0) {
      job.reject(
          "Node %d's disk has gone back: it lacks what the node wrote since. Start the other nodes of its shards. If their data is gone, see 'tideq shard accept-loss --help'.",
          node);
    } else {
      control.order(
          job,
          node,
          Orders.VOUCH,
          survey.momentOf(node),
          Job.PATIENCE_MILLIS / 2,
          taken -> {
            if (taken != null && taken.set()) job.succeed(waiting);
            else
              job.reject("Node %d has stopped or restarted meanwhile. See 'tideq status'.", node);
          });
    }
  }
}
