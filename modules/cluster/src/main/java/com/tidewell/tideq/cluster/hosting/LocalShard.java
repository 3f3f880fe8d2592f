package com.tidewell.tideq.cluster.hosting;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.routing.SendMeter;
import com.tidewell.tideq.cluster.routing.WorkMeter;
import com.tidewell.tideq.queue.Engine;
import com.tidewell.tideq.queue.cleanup.Cleanup;
import com.tidewell.tideq.state.StateStore;
import com.tidewell.tideq.stream.ReplicatedStream;
import java.util.function.LongSupplier;

/** This node's replica of a shard. Its parts belong to the loop. */
public record LocalShard(
    int shard,
    Loop loop,
    ReplicatedStream stream,
    StateStore state,
    Engine engine,
    Cleanup cleanup,
    SendMeter sends,
    WorkMeter work,
    LongSupplier heldBytes) {}
