/**
 * Mends a shard's queues after a loss has been accepted. {@code Reconciler} makes its two stores
 * agree, and then {@code Recall} completes the moves that the loss has undone. {@code Discards}
 * deletes messages whose bodies no replica has.
 *
 * <p>{@code cluster.recovery} gives the whole picture.
 */
@NullMarked
package com.tidewell.tideq.queue.recovery;

import org.jspecify.annotations.NullMarked;
