/**
 * Queue semantics on top of a shard's stream and state store. Start reading at {@code QueueEngine},
 * which takes each call to its part. {@code Shard} holds those parts, and they reach each other
 * through it.
 *
 * <p>A message is sent in {@code call}, received and deleted in {@code lease}, and cleared away in
 * {@code cleanup}. It goes to another queue by {@code move}, {@code task} or {@code topic}.
 *
 * <p>The stream says what was sent, and the state store alone says what became of it ({@code
 * store}). The {@code view} is an index over the two that every replica keeps. It decides what is
 * tried; a compare-and-swap decides what happens.
 *
 * <p>Everything here runs on the shard's loop, and uses only the stores' public operations.
 */
@NullMarked
package com.tidewell.tideq.queue;

import org.jspecify.annotations.NullMarked;
