package com.tidewell.tideq.api;

import java.util.List;

/**
 * A queue's entry in the catalog, which is also the route to it.
 *
 * @param version rises with every change; a shard refuses calls made under an older one
 */
public record Queue(
    long account,
    String name,
    long version,
    List<Part> parts,
    QueueSettings settings,
    long createdSeconds,
    long modifiedSeconds) {}
