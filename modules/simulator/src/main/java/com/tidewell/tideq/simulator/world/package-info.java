/** The production nodes of one cluster, on simulated machines. Start reading at {@code World}. */
package com.tidewell.tideq.simulator.world;
