/**
 * What the replicas of a group say to each other, and its wire form. Start reading at {@code
 * Message}. {@code Append} and {@code Ack} are on the data path, so they are reused objects.
 */
@NullMarked
package com.tidewell.tideq.raft.message;

import org.jspecify.annotations.NullMarked;
