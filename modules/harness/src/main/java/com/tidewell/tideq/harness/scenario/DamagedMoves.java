package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.harness.load.Admin;
import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.load.Status;
import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.List;

/**
 * Bodies that nobody reads are damaged under a running node, and then the replicas move. After each
 * move, every replica must be able to read every body.
 */
final class DamagedMoves {
  private static final int REPLICAS = 3;

  /** Of the log's files each gets this many flips, so that some hit a body that is still live. */
  private static final int FLIPS = 4;

  private DamagedMoves() {}

  /** The leader, which a newcomer copies, is damaged and leaves. Then a damaged follower stays. */
  static void run(Run run) throws IOException {
    Recording recording =
        run.start(run.spec(REPLICAS + 1, 1).with("memoryMb", run.size(256, 4096)));
    // More than the log's cache, from which a damaged donor would still give good copies.
    recording.fill(recording.queues().create("cold-", 2), run.size(8000, 200_000), 4096);
    recording.startUnrulyTraffic(run.size(20, 500), recording.queues().create("jobs-", 2));

    NodeProcess donor = run.leader();
    damage(run, donor);
    moveOff(run, donor);
    expectCopies(run, "after the damaged leader has left", false);

    NodeProcess leader = run.leader();
    damage(run, follower(run, leader));
    moveOff(run, leader);
    expectCopies(run, "after a sound replica has left a damaged one", false);

    damage(run, follower(run, run.leader()));
    expectCopies(run, "after verify has met damage", true);
  }

  private static void damage(Run run, NodeProcess node) throws IOException {
    for (int i = 0; i < FLIPS; i++) node.data().flipBits("log", run.random());
  }

  private static void moveOff(Run run, NodeProcess node) {
    Admin admin = run.recording().admin();
    run.report().say("drain node %d", node.id());
    admin.drain(node.id());
    Wait.until("the move", () -> shard(run).isSettledWithout(node.id()));
    admin.undrain(node.id());
    admin.awaitHealth();
  }

  private static void expectCopies(Run run, String when, boolean findsDamage) {
    List<Admin.BodyCheck> checks = run.recording().admin().verifyBodies(0);
    run.report().say("%s: %s", when, checks);
    run.report()
        .expect(
            checks.size() == REPLICAS
                && checks.stream().allMatch(check -> check.read() > 0 && check.missing() == 0)
                && checks.stream().anyMatch(check -> check.bad() > 0) == findsDamage,
            "wrong copies %s: %s".formatted(when, checks));
  }

  private static NodeProcess follower(Run run, NodeProcess leader) {
    List<Integer> members = shard(run).stream().members();
    return run.cluster().node(members.get((members.indexOf(leader.id()) + 1) % members.size()));
  }

  private static Status.Shard shard(Run run) {
    return run.recording().admin().status().shards().getFirst();
  }
}
