package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.load.TestQueue;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An app that sends under a few dedup IDs all the time. Each must name one message for five
 * minutes, and then a new one. No size of it is under five minutes.
 */
final class ReusedIds {
  private static final int IDS = 10;

  private ReusedIds() {}

  /** The IDs expire after a failover and a restart of all nodes, and at full size once in calm. */
  static void run(Run run) throws IOException {
    Recording recording = run.startOneShard();
    List<TestQueue> queues =
        List.of(recording.queues().create("reused"), recording.queues().create("reused.fifo"));
    var sent = new AtomicLong();
    var client = recording.client();
    var sends =
        recording
            .traffic()
            .start(
                60,
                queues,
                (queue, node) -> client.reuse(queue, node, sent.incrementAndGet() % IDS));
    Wait.seconds(30);
    run.crash(run.leader());
    Wait.seconds(30);
    run.crashAll();
    Wait.seconds(run.size(280, 600));
    sends.stop();
    Wait.seconds(2);
    queues.forEach(queue -> client.purge(queue, recording.anyNode()));
  }
}
