package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.cluster.catalog.Table;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.placement.Health;
import com.tidewell.tideq.cluster.placement.Placement;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Holds a move back while the replica that leaves may have a body that one which stays lacks. Raft
 * cannot tell: it counts entries, and a replica with all of them may still have lost a body.
 *
 * <p>While the newcomer joins, each replica that is to stay reads all its bodies. From then until
 * the old one may delete its data, every step needs them to know of no gap that it could fill.
 */
final class CopyGuard {
  private static final long ANSWER_MILLIS = 2_000;

  /** The ticket under which the replicas read their bodies for one move. */
  private record Check(Placement move, long ticket) {}

  private final Control control;
  private final Table<Integer, Placement> placements;
  private final Map<Integer, Check> checks = new HashMap<>();

  CopyGuard(Control control, Table<Integer, Placement> placements) {
    this.placements = placements;
    this.control = control;
  }

  /** Forgets the checks of moves that are over, so that the same move again is checked again. */
  void keepOnly(Map<Integer, Placement> moves) {
    checks.entrySet().removeIf(each -> !each.getValue().move.equals(moves.get(each.getKey())));
  }

  /**
   * Lets the step be taken if that is safe, and gives whether the move may go on to its next stage.
   *
   * @param step gives whether both groups are ready for that stage
   */
  void guard(
      Job<?> round,
      int shard,
      Placement move,
      Health health,
      Consumer<Consumer<Boolean>> step,
      Consumer<Boolean> done) {
    int leaving = move.leaving();
    // To wait for a dead node would leave every other message a replica short.
    if (shard == Groups.CATALOG_SHARD || leaving == 0 || health.dead().contains(leaving)) {
      step.accept(done);
      return;
    }
    // One that is down is not waited for. The newcomer alone makes up for the copy that goes.
    var stayers = new ArrayList<>(move.replicas());
    stayers.removeIf(node -> node == leaving || health.isDown(node));
    if (move.joining() == 0) {
      var order = new Orders.CheckBodies(shard, Orders.CheckBodies.KNOWN_GAPS_ONLY);
      canSpare(
          round,
          stayers,
          order,
          leaving,
          spared -> {
            if (spared) step.accept(done);
            else done.accept(false);
          });
    } else {
      var order = new Orders.CheckBodies(shard, ticket(shard, move));
      var named = new Orders.Move(shard, placements.revisionOf(shard));
      step.accept(caughtUp -> {
        // The others read while it copies. It has nothing to read before that is over.
        if (caughtUp) stayers.add(move.joining());
        canSpare(
            round,
            stayers,
            order,
            leaving,
            spared -> {
              if (caughtUp && spared) tellSpared(round, leaving, named);
              done.accept(caughtUp && spared);
            });
      });
    }
  }

  /** A node that misses this offers its bodies again before it deletes them. */
  private void tellSpared(Job<?> round, int leaving, Orders.Move move) {
    control.order(round, leaving, Orders.SPARE_BODIES, move, ANSWER_MILLIS, _ -> {});
  }

  private long ticket(int shard, Placement move) {
    var check = checks.get(shard);
    if (check == null || !check.move.equals(move)) {
      check = new Check(move, Orders.CheckBodies.newTicket(control.home()));
      checks.put(shard, check);
    }
    return check.ticket;
  }

  private void canSpare(
      Job<?> round,
      List<Integer> nodes,
      Orders.CheckBodies order,
      int leaving,
      Consumer<Boolean> done) {
    Gather.<Integer, Boolean>all(
        nodes,
        (node, result) ->
            control.order(
                round,
                node,
                Orders.CHECK_BODIES,
                order,
                ANSWER_MILLIS,
                answer -> result.accept(answer != null && answer.canSpare(leaving))),
        results -> done.accept(!results.contains(false)));
  }
}
