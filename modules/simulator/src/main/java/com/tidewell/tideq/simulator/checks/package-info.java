/** Checks on what no client can see: Raft's invariants, equal replicas and disk use. */
package com.tidewell.tideq.simulator.checks;
