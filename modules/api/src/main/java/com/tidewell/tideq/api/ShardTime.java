package com.tidewell.tideq.api;

/** A moment on each of a shard's two log clocks. */
public record ShardTime(long streamMillis, long stateMillis) {}
