package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.harness.load.Handouts;
import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.rig.NodeProcess;
import java.io.IOException;

/**
 * One cold backup of all nodes, put back again and again. No message ID, sequence number or receipt
 * may be given out twice.
 */
final class RestoredCluster {
  private RestoredCluster() {}

  /**
   * The nodes first run on copies of their files. At the end they get the originals back, which
   * like snapshots of their volumes show no sign of the time between.
   */
  static void run(Run run) throws IOException {
    Recording recording = run.start(run.spec(3, 2));
    recording.fill(recording.queues().create("kept", 4), run.size(200, 100_000), 100);
    Handouts handouts = recording.handouts();
    run.cluster().killAll();
    for (int restores = run.size(2, 10); restores > 0; restores--) {
      for (NodeProcess node : run.cluster().nodes()) node.data().runOnCopy();
      use(run, handouts);
      run.cluster().killAll();
      for (NodeProcess node : run.cluster().nodes()) node.data().restoreCopy();
    }
    use(run, handouts);
  }

  private static void use(Run run, Handouts handouts) throws IOException {
    run.cluster().startAll();
    run.recording().admin().awaitHealth();
    handouts.use();
  }
}
