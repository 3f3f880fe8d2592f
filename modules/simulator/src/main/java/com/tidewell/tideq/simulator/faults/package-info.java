/** Breaks a cluster, within the fault model. Start reading at {@code Nemesis}. */
package com.tidewell.tideq.simulator.faults;
