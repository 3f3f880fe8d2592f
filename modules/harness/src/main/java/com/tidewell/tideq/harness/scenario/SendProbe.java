package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.load.TestQueue;
import java.util.List;
import org.HdrHistogram.Recorder;

/** A steady flow of the main job, whose sends are timed. */
final class SendProbe {
  private static final int BODY_CHARS = 4096;

  private final Recorder latencyNanos = new Recorder(2);

  SendProbe(Recording recording, int perSecond, List<TestQueue> queues) {
    recording
        .traffic()
        .start(
            perSecond,
            queues,
            (queue, node) -> {
              var message = recording.jobs().newMessages(1, BODY_CHARS);
              long start = System.nanoTime();
              recording.jobs().sendSurely(queue, node, message);
              latencyNanos.recordValue(System.nanoTime() - start);
              recording.jobs().consume(queue, recording.anyNode(), 2);
            });
  }

  /** The 99th percentile of the sends made while the action runs. */
  double p99MillisDuring(Runnable action) {
    latencyNanos.reset();
    action.run();
    return latencyNanos.getIntervalHistogram().getValueAtPercentile(99) / 1e6;
  }
}
