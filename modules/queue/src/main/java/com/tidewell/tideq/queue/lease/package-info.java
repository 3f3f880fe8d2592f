/**
 * Receives, deletes and changes of visibility. {@code Receive} picks messages or waits for them,
 * {@code Delivery} claims them, and {@code Receipts} ends or changes their leases. {@code Delivery}
 * has the states and the invariant. Of moves and recovery it knows only {@code ExhaustedMessages}
 * and {@code StrandedMessages}.
 */
@NullMarked
package com.tidewell.tideq.queue.lease;

import org.jspecify.annotations.NullMarked;
