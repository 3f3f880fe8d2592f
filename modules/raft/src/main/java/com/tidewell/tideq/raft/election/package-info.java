/**
 * Chooses a group's leader. Start reading at {@code Election}. {@code LeaderWatch} decides when a
 * follower stops waiting for its leader, and {@code LeadershipTransfer} passes the lead on by
 * choice.
 */
@NullMarked
package com.tidewell.tideq.raft.election;

import org.jspecify.annotations.NullMarked;
