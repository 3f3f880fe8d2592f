/**
 * Keeps a replica whose disk was wiped, damaged or rolled back from breaking the promises that it
 * has forgotten. {@code RollbackDetector} finds that out, while {@code RollCall} holds the replica
 * back. {@code Suspicion} then limits its say, until a leader's {@code Vouching} ends that.
 *
 * <p>{@code cluster.recovery} gives the whole picture.
 */
@NullMarked
package com.tidewell.tideq.raft.recovery;

import org.jspecify.annotations.NullMarked;
