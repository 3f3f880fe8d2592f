package com.tidewell.tideq.api;

/**
 * One attempt at a call, as it reaches a shard.
 *
 * @param version that of the route which the caller used
 * @param deadline past these log times, nothing that this attempt proposes takes effect
 */
public record Request(long subject, long version, ShardTime deadline, Call<?> call) {}
