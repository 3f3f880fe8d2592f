package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.harness.load.Jobs;
import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.load.TestQueue;
import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;

/** Machines that are suspended, so that their own clocks show nothing of it. */
final class Suspensions {
  private static final int NEWER_MESSAGES = 5;

  private Suspensions() {}

  /**
   * A send and a purge wait in a suspended leader's sockets until their clients have given up. They
   * must not run when it wakes. At full size it sleeps through the dedup keys of all other traffic.
   */
  static void suspendedLeader(Run run) throws IOException {
    Recording recording = run.startOneShard();
    recording.startUnrulyTraffic(run.size(100, 500), recording.queues().create("jobs-", 2));
    TestQueue sentTo = recording.queues().create("sent-to");
    TestQueue purged = recording.queues().create("purged");
    Wait.seconds(2);
    NodeProcess victim = run.leader();
    int other = run.cluster().after(victim).id();
    var jobs = recording.jobs();

    victim.suspend();
    var client = recording.client();
    var order = jobs.newMessages(1, Jobs.SMALL_BODY);
    recording.traffic().execute(() -> client.send(sentTo, victim.id(), order));
    recording.traffic().execute(() -> client.tryToPurge(purged, victim.id()));
    run.othersServe(victim, run.size(18, 340));
    jobs.sendSurely(purged, other, jobs.newMessages(NEWER_MESSAGES, Jobs.SMALL_BODY));
    victim.resume();
    recording.admin().awaitHealth();
    Wait.seconds(2);

    run.report().expect(recording.depth(sentTo) == 0, "a send ran long after its deadline");
    run.report()
        .expect(recording.depth(purged) == NEWER_MESSAGES, "a purge ran long after its deadline");
  }
}
