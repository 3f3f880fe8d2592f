package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.harness.load.Jobs;
import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.load.TestQueue;
import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.List;

/** Elections that the wrong replica has every chance to win. */
final class Elections {
  private Elections() {}

  /**
   * A node misses acknowledged sends. It comes back just as one of their two holders dies, and its
   * requests for votes are the first thing that the other reads after a pause.
   */
  static void laggingCandidate(Run run) throws IOException {
    Recording recording = run.start(run.spec(3, 6));
    List<TestQueue> queues = recording.queues().create("jobs-", 12);
    for (int round = 0; round < run.size(2, 12); round++) {
      NodeProcess lagging = run.cluster().node(round % 3 + 1);
      NodeProcess doomed = run.cluster().after(lagging);
      NodeProcess holder = run.cluster().after(doomed);
      run.cluster().network().isolate(lagging.id());
      for (TestQueue queue : queues) {
        var messages = recording.jobs().newMessages(Jobs.BATCH, Jobs.SMALL_BODY);
        Wait.until("a send", () -> recording.client().send(queue, holder.id(), messages));
      }
      holder.pause();
      doomed.kill();
      run.cluster().network().reset();
      run.cluster().network().mend();
      Wait.seconds(2);
      holder.resume();
      Wait.seconds(Run.FAILOVER_SECONDS);
      doomed.start();
      recording.admin().awaitHealth();
    }
  }
}
