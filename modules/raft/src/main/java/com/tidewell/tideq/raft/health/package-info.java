/**
 * Measures nodes, once for all their groups. {@code Ticker} drives the groups' timers, {@code
 * FailureDetector} says when a leader has been silent for too long, and {@code LatencyProbes} finds
 * out whether this node is too slow to lead.
 */
@NullMarked
package com.tidewell.tideq.raft.health;

import org.jspecify.annotations.NullMarked;
