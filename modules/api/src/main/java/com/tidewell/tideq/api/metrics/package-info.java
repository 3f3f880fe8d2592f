/**
 * The figures by which a tenant watches its queues: {@code Figures} for now, and {@code Sample} for
 * the past. {@code wide.Readings} gathers them from the shards.
 */
package com.tidewell.tideq.api.metrics;
