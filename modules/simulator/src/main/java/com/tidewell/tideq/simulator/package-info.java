/**
 * Runs whole clusters under faults that a seed picks, and checks the promises. Start reading at
 * {@code Run}; docs/internals/simulation.md is the manual.
 *
 * <p>{@code world} holds the nodes, {@code clients} calls them and records what it sees, {@code
 * faults} breaks things, and {@code checks} looks inside the nodes. All randomness comes from the
 * seed, so nothing here may read a real clock or iterate in identity-hash order.
 */
package com.tidewell.tideq.simulator;
