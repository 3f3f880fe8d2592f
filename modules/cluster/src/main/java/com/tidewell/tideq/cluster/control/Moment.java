package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.cluster.rpc.Job;

/**
 * When a node made a {@link Report}, by its cluster clock. An order that would do harm if it came
 * late brings this back to that node.
 *
 * @param run tells that node's runs apart, whose clocks cannot be compared
 */
public record Moment(long run, long millis) implements Encodable {
  /** Whether the command that asked for the report may still be waiting. */
  boolean isRecent(long presentRun, ClusterClock clock) {
    return run == presentRun && !clock.isOlderThan(millis, Job.PATIENCE_MILLIS);
  }

  Moment minus(long earlierMillis) {
    return new Moment(run, millis - earlierMillis);
  }

  @Override
  public void encode(Encoder out) {
    out.signed(run).signed(millis);
  }

  static Moment decode(Decoder in) {
    return new Moment(in.signed(), in.signed());
  }
}
