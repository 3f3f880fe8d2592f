/**
 * Puts one replica together. {@code Core} holds its parts and makes the changes that concern them
 * all. {@code Inbox} takes each message and tick to its part, and {@code Group} is the way out to
 * the clock, the disk and the peers.
 */
@NullMarked
package com.tidewell.tideq.raft.replica;

import org.jspecify.annotations.NullMarked;
