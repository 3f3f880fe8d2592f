/**
 * Takes a message from one queue to another exactly once, though no write commits on both shards.
 * Start reading at {@code Mover}, which has the states and the invariant. The source's side is
 * {@code Mover} and {@code Settler}. The target's is {@code Arrivals}, {@code Standings} and {@code
 * InboxSweeper}.
 */
@NullMarked
package com.tidewell.tideq.queue.move;

import org.jspecify.annotations.NullMarked;
