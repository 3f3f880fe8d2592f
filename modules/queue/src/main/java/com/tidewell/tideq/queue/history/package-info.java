/**
 * The last day of a shard's queues, for charts. Start reading at {@code History}. It lies in memory
 * alone, and nothing that happens to a message depends on it.
 */
package com.tidewell.tideq.queue.history;
