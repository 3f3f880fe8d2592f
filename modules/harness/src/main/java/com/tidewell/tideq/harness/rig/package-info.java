/**
 * A cluster of real processes on this machine, and the faults that can be done to it. Start reading
 * at {@link com.tidewell.tideq.harness.rig.LocalCluster}.
 *
 * <p>It reaches the product only through {@code bin/tideq}, {@code node.yaml}, signals, sockets and
 * files. One thread at a time makes faults.
 */
package com.tidewell.tideq.harness.rig;
