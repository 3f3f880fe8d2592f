package com.tidewell.tideq.queue.cleanup;

import com.tidewell.tideq.queue.call.LastDeletes;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The parts of an engine that a backup's cut deals with. They belong to the shard's loop. */
public record Cleanup(
    Sweeper sweeper, PurgeHolds purgeHolds, Consumer<@Nullable LastDeletes> noteDeletesIn) {}
