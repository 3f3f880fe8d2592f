package com.tidewell.tideq.queue.metrics;

import com.tidewell.tideq.api.metrics.Figures;
import com.tidewell.tideq.queue.topic.CopyCounts;
import java.util.List;

/**
 * A shard's queues in figures, for monitoring only: no quorum has confirmed them.
 *
 * @param queues those that hold messages or have had a mishap; none unless this replica leads
 * @param lapsedLeases like the next two, all that this engine has seen as the leader
 */
public record Census(
    List<Figures> queues,
    long lapsedLeases,
    long refusedReceipts,
    long expiredMessages,
    CopyCounts.Totals copies) {}
