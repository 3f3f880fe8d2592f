/**
 * Queue semantics on top of a shard's stream and state store. Start reading at {@code QueueEngine},
 * then follow a message through {@code Sends}, {@code Receive}, {@code Delivery}, {@code Receipts}
 * and {@code Sweeper}.
 *
 * <p>The stream says what was sent, and the state store alone says what became of it. {@code
 * QueueView} is an index over the two that every replica keeps. It decides what is tried; a
 * compare-and-swap decides what happens.
 *
 * <p>Everything here runs on the shard's loop, and uses only the stores' public operations.
 */
package com.tidewell.tideq.queue;
