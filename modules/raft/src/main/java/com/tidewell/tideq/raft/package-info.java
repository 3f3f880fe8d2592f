/**
 * Raft for many groups over one shared log. Users start at {@code RaftNode}, {@code Replica} and
 * {@code StateMachine}; readers at {@code Core}, which lists a replica's parts, and {@code Inbox}.
 *
 * <p>A replica belongs to one loop and has no locks. Time, randomness, peers and the disk come in
 * through interfaces, so a seed replays it exactly. The package knows nothing of what it
 * replicates.
 */
package com.tidewell.tideq.raft;
