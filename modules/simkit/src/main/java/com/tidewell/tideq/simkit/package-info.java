/**
 * A seeded world for tests: simulated time, processes, network and disks. Start reading at {@code
 * Simulation}. Production code runs in it unchanged, on one thread.
 */
package com.tidewell.tideq.simkit;
