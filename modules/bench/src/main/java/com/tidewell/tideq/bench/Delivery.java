package com.tidewell.tideq.bench;

import org.jspecify.annotations.Nullable;

/**
 * One message out of a receive.
 *
 * @param receipt fit to be put in a JSON string as it is
 * @param label null if the body is too damaged to tell
 * @param intact whether every byte is what the label says that it should be
 */
record Delivery(String receipt, Bodies.@Nullable Label label, boolean intact) {}
