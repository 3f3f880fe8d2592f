/**
 * The load generator behind {@code tideq bench}. Start reading at {@code LoadRun}, then {@code
 * Producer} and {@code Receiver}.
 *
 * <p>A message's queue and body are computed from the seed and its ID, so checking one needs only
 * the two bits in {@code Ledger}. Each client thread owns a producer, a receiver and their
 * connections; threads share only {@code Tally}. This package uses the public and admin APIs
 * through {@code client}, and no server module.
 */
package com.tidewell.tideq.bench;
