/**
 * What a replica remembers: its entries ({@code RaftLog}), its term and vote ({@code HardState}),
 * and the group's time ({@code LogClock}). The bytes lie in the node's shared log, which {@code
 * storage} owns.
 */
@NullMarked
package com.tidewell.tideq.raft.log;

import org.jspecify.annotations.NullMarked;
