package com.tidewell.tideq.queue.topic;

import com.tidewell.tideq.api.Owner;
import com.tidewell.tideq.api.Part;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the catalog says of the queues that topics deliver to. */
public interface Subscribers {
  /** Whether this node's copy has every change up to that version of a topic. */
  boolean areKnownAsOf(long version);

  /** {@code Addressee.hashOf} its name by this node's copy, or 0 if it is deleted or unknown. */
  long nameHashOf(Part queue);

  /**
   * Asks the catalog's majority which queue has a deleted one's name now. It gives {@link
   * Part#NOWHERE} if none has, or that one denies the topic, and null if the catalog is silent.
   */
  void findSuccessor(
      Owner topic, Part deleted, long account, long nameHash, Consumer<@Nullable Part> done);
}
