package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.routing.Router;
import com.tidewell.tideq.queue.Engine;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Asks for the bytes that parts hold, a page at a time and at a pace that no shard notices. */
record PartScales(Loop loop, Router router) {
  /** With the gap, at most 3,200 a second. */
  static final int PAGE_SIZE = 64;

  private static final long PAGE_GAP_MILLIS = 20;
  private static final long PATIENCE_MILLIS = 1_000;

  /**
   * Gives each part's bytes, or none if its shard is silent. Then, after the gap, runs the task.
   */
  void weigh(List<Part> page, BiConsumer<Part, OptionalLong> weighed, Runnable next) {
    Gather.<Part, Boolean>all(
        page,
        (part, done) ->
            weigh(
                part,
                bytes -> {
                  weighed.accept(part, bytes);
                  done.accept(true);
                }),
        _ -> loop.schedule(PAGE_GAP_MILLIS, next));
  }

  /** Pages follow each other, so to wait for a shard that is down would hold up all. */
  private void weigh(Part part, Consumer<OptionalLong> done) {
    if (router.hasStalled(part)) {
      done.accept(OptionalLong.empty());
      return;
    }
    router.call(
        part,
        Engine.ANY_VERSION,
        new Call.Count(),
        PATIENCE_MILLIS,
        reply ->
            done.accept(
                reply instanceof Reply.Counts counts
                    ? OptionalLong.of(counts.storedBytes())
                    : OptionalLong.empty()));
  }
}
