package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;

/** Rotates the master key again and again under mixed traffic, and strikes during each rotation. */
final class KeyRotation {
  private KeyRotation() {}

  static void run(Run run) throws IOException {
    var recording = run.start(run.spec(3, run.size(4, 8)));
    var cluster = run.cluster();
    recording.startMixedTraffic(run.size(100, 1000));
    for (int round = 0; round < run.size(4, 16); round++) {
      String key = cluster.addMasterKey();
      recording.admin().awaitMasterKey(key);
      NodeProcess node = cluster.node(run.random().nextInt(3) + 1);
      // The node misses the rotation, and returns with the earlier key as the one in use.
      if (round % 2 == 0) cluster.network().isolate(node.id());
      else node.kill();
      run.report().say("rotate to key %s", key);
      recording.admin().useMasterKey(key, node.id());
      Wait.seconds(2);
      if (round % 4 == 1) node.data().wipe();
      if (round % 4 == 2) cluster.killAll();
      cluster.network().mend();
      cluster.startAll();
      recording.admin().awaitHealth();
      recording.admin().awaitMasterKeyInUse(key);
    }
  }
}
