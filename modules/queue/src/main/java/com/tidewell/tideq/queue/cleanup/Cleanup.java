package com.tidewell.tideq.queue.cleanup;

/** The parts of an engine that a backup's cut deals with. They belong to the shard's loop. */
public record Cleanup(Sweeper sweeper, PurgeHolds purgeHolds) {}
