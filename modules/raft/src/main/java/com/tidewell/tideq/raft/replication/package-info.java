/**
 * Takes a proposal to a majority's disks, and confirms reads. Start reading at {@code Leadership},
 * then {@code Replication} for the leader's side and {@code Following} for the follower's. {@code
 * Proposals} and {@code Barriers} hold the writes and reads that wait.
 */
@NullMarked
package com.tidewell.tideq.raft.replication;

import org.jspecify.annotations.NullMarked;
