package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.api.Activity;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.routing.Router;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Which tenants have been calling, for one loop. */
public final class LaneActivity implements Activity {
  private static final int MOST_ASKED = 8;
  private static final long ANSWER_MILLIS = 500;

  /** A restarted node on busy cores takes about this long to be as quick as the others. */
  private static final long RECOVERY_MILLIS = 30_000;

  private final Loop loop;
  private final Router router;
  private final Topology topology;
  private final Control control;

  /** The node that last said yes. It is always asked, so that the answer does not flicker. */
  private int witness;

  public LaneActivity(Loop loop, Router router, Topology topology, Control control) {
    this.loop = loop;
    this.router = router;
    this.topology = topology;
    this.control = control;
  }

  @Override
  public boolean isRecovering() {
    return router.millisSinceTrouble() < RECOVERY_MILLIS;
  }

  @Override
  public void noteServed(long account) {
    control.recentTenants().note(account, loop.nowMillis());
  }

  @Override
  public CompletableFuture<Boolean> servedOthersThan(long account) {
    if (control.recentTenants().includeOthersThan(account, loop.nowMillis()))
      return CompletableFuture.completedFuture(true);
    return Job.start(loop, job -> ask(job, account, someNodes()));
  }

  private void ask(Job<Boolean> job, long account, List<Integer> nodes) {
    var unanswered = new TreeSet<>(nodes);
    if (nodes.isEmpty()) job.succeed(false);
    for (int node : nodes) {
      control.order(
          job,
          node,
          Orders.SERVED_OTHERS,
          new Orders.ForAccount(account),
          ANSWER_MILLIS,
          answer -> {
            unanswered.remove(node);
            boolean served = answer != null && answer.set();
            if (served) witness = node;
            if (served || unanswered.isEmpty()) job.succeed(served);
          });
    }
  }

  private List<Integer> someNodes() {
    var nodes = new ArrayList<>(topology.members().stream().map(Member::id).toList());
    nodes.removeIf(node -> node == control.self());
    Collections.shuffle(nodes, loop.random());
    nodes.sort(Comparator.comparing(node -> node != witness));
    return nodes.subList(0, Math.min(nodes.size(), MOST_ASKED));
  }
}
