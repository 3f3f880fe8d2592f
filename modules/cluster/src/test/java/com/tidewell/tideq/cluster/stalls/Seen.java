package com.tidewell.tideq.cluster.stalls;

/**
 * What a case looked like from outside.
 *
 * @param slowestMillis of the sends and deletes through healthy nodes, but for a flood's
 * @param quietMillis the quiet tenant's p99
 * @param goodput jobs done by all tenants, as a percentage of the ceiling
 * @param failed calls that were refused, but for a flood's
 * @param elections new terms of the shards' groups, so a shard's hand-over counts twice
 */
record Seen(
    long slowestMillis,
    long quietMillis,
    long goodput,
    long failed,
    long elections,
    long leadsMoved) {}
