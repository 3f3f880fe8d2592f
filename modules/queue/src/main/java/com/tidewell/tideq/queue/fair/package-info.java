/**
 * Chooses a standard queue's next messages so that no group's backlog holds up the others. Start at
 * {@code FairOrder}.
 *
 * <p>Only a leader has this, and may drop it at any time: it decides an order, and nothing that is
 * promised.
 */
@NullMarked
package com.tidewell.tideq.queue.fair;

import org.jspecify.annotations.NullMarked;
