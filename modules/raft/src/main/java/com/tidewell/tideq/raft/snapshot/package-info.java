/**
 * A replica's state as pages. {@code Checkpointer} saves them, {@code SnapshotDonor} and {@code
 * SnapshotPuller} copy them to a follower that the log cannot bring level, and {@code Verifier}
 * compares them between replicas.
 */
@NullMarked
package com.tidewell.tideq.raft.snapshot;

import org.jspecify.annotations.NullMarked;
