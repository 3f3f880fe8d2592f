/**
 * A shard's queues in figures, for monitoring. {@code CensusTaker} gives those of the moment, and
 * {@code Sampler} makes the frames that {@code history} keeps.
 */
@NullMarked
package com.tidewell.tideq.queue.metrics;

import org.jspecify.annotations.NullMarked;
