package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.cluster.hosting.LocalShard;
import com.tidewell.tideq.queue.recovery.Discarded;
import com.tidewell.tideq.stream.LocalCopies;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the messages whose bodies no replica has, on the loop of their shard's state leader. */
final class LostMessages {
  private static final Logger LOG = LoggerFactory.getLogger(LostMessages.class);

  private final LocalShard local;
  private final Consumer<Discarded> done;
  private Discarded deleted = Discarded.NONE;

  private LostMessages(LocalShard local, Consumer<Discarded> done) {
    this.local = local;
    this.done = done;
  }

  static void delete(LocalShard local, Consumer<Discarded> done) {
    local
        .loop()
        .execute(() -> local.stream().copies().confirmLoss(new LostMessages(local, done)::begin));
  }

  private void begin(boolean confirmed) {
    if (confirmed) deleteAfter(null);
    else done.accept(Discarded.INTERRUPTED);
  }

  private void deleteAfter(LocalCopies.@Nullable Lost previous) {
    var lost = local.stream().copies().lostAfter(previous);
    if (lost == null) {
      done.accept(deleted);
    } else {
      local.engine().discard(lost.subject(), lost.sequences(), step -> discarded(lost, step));
    }
  }

  private void discarded(LocalCopies.Lost lost, Discarded step) {
    if (step.messages() > 0)
      LOG.warn("Deleted {} lost messages of subject {}", step.messages(), lost.subject());
    deleted = deleted.plus(step);
    if (step.ending() == Discarded.Ending.FINISHED) deleteAfter(lost);
    else done.accept(deleted);
  }
}
