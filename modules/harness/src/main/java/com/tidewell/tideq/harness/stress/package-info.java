/**
 * The benchmark of a cluster under faults and overload, which {@code bin/stress} runs. Start
 * reading at {@link com.tidewell.tideq.harness.stress.Stress}.
 *
 * <p>A {@code Case} starts a {@code Trial} on the shared {@code Stage}, makes its fault, and puts
 * figures from the trial's {@code Timeline} beside their targets. {@code tideq bench} makes the
 * load and checks every message.
 */
package com.tidewell.tideq.harness.stress;
