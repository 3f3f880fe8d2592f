package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.cluster.hosting.LocalShard;
import com.tidewell.tideq.stream.LocalCopies;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the messages whose bodies no replica has, on the loop of their shard's state leader. */
final class LostMessages {
  private static final Logger LOG = LoggerFactory.getLogger(LostMessages.class);

  private final LocalShard local;
  private final Consumer<Orders.Deleted> done;
  private long deleted;

  private LostMessages(LocalShard local, Consumer<Orders.Deleted> done) {
    this.local = local;
    this.done = done;
  }

  static void delete(LocalShard local, Consumer<Orders.Deleted> done) {
    local
        .loop()
        .execute(() -> local.stream().copies().confirmLoss(new LostMessages(local, done)::begin));
  }

  private void begin(boolean confirmed) {
    if (confirmed) deleteAfter(null);
    else done.accept(Orders.Deleted.IN_DOUBT);
  }

  private void deleteAfter(LocalCopies.@Nullable Lost previous) {
    var lost = local.stream().copies().lostAfter(previous);
    if (lost == null) {
      done.accept(new Orders.Deleted(deleted, true));
    } else {
      local.engine().discard(lost.subject(), lost.sequences(), count -> discarded(lost, count));
    }
  }

  private void discarded(LocalCopies.Lost lost, @Nullable Integer count) {
    if (count == null) {
      done.accept(Orders.Deleted.IN_DOUBT);
      return;
    }
    if (count > 0) LOG.warn("Deleted {} lost messages of subject {}", count, lost.subject());
    deleted += count;
    deleteAfter(lost);
  }
}
