package com.tidewell.tideq.queue.topic;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Owner;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.queue.move.MoveMemory;
import com.tidewell.tideq.stream.Stream;
import java.util.function.Consumer;

/** One topic on the replica that leads its shard, as its {@link Fanout} needs it. */
public interface Topic {
  Loop loop();

  Stream stream();

  MoveMemory memory();

  /** Those of the whole shard. */
  CopyCounts counts();

  Part part();

  Owner owner();

  /** No message was addressed under a later version of the topic's entry. */
  long version();

  Subscribers subscribers();

  /** The messages up to here are delivered for good, or have expired. */
  long floor();

  /** Lets the sweeper release them. The task runs whatever the outcome. */
  void raiseFloor(long sequence, Runnable done);

  /** What was last saved, or nothing. */
  Bytes progress();

  /** Swaps the record in the state store. The task runs whatever the outcome. */
  void saveProgress(Bytes progress, Runnable done);

  void call(Part queue, Call<?> call, Consumer<Reply> done);

  /** Whether copies for that queue must wait until its tenant is active, and under its quota. */
  default boolean isOnHold(Part queue) {
    return holdOn(queue) != Hold.NONE;
  }

  Hold holdOn(Part queue);

  /** Sets the heap that the topic's tenant is charged for. */
  void charge(long bytes);
}
