/**
 * Raft for many groups over one shared log. This package is what its users see: start at {@code
 * RaftNode}, {@code Replica} and {@code StateMachine}.
 *
 * <p>To see how it works, start at {@code replica.Core}, which holds one replica's parts. The
 * protocols are {@code election}, {@code replication}, {@code membership}, {@code snapshot} and
 * {@code recovery}. They reach each other through {@code Core}, and share {@code log}, {@code
 * message} and {@code health}.
 *
 * <p>A replica belongs to one loop and has no locks. Time, randomness, peers and the disk come in
 * through interfaces, so a seed replays it exactly. The module knows nothing of what it replicates.
 */
@NullMarked
package com.tidewell.tideq.raft;

import org.jspecify.annotations.NullMarked;
