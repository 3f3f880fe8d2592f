package com.tidewell.tideq.api;

import java.util.SortedMap;

/**
 * What a tenant has set on a queue.
 *
 * @param rules what the queue's shards enforce; the gateway enforces the rest
 * @param documents further attributes by name, as the tenant wrote them, such as {@code Policy}
 */
public record QueueSettings(
    Rules rules,
    int visibilitySeconds,
    int delaySeconds,
    int waitSeconds,
    int maxMessageBytes,
    SortedMap<String, String> documents,
    SortedMap<String, String> tags) {}
