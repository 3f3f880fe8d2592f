package com.tidewell.tideq.queue.recovery;

import static com.tidewell.tideq.api.CallKind.Need.EVERY_MESSAGE;
import static com.tidewell.tideq.api.CallKind.Need.EVERY_QUEUE;
import static com.tidewell.tideq.api.CallKind.Need.FIRST_ROUND;
import static com.tidewell.tideq.api.CallKind.Need.NO_STALE_MESSAGE;
import static com.tidewell.tideq.api.CallKind.Need.ORDER;
import static com.tidewell.tideq.api.CallKind.Need.VIEWS;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.tidewell.tideq.api.CallKind;
import com.tidewell.tideq.api.CallKind.Need;
import java.util.List;

/** How far a queue has come since its shard's last accepted loss, and which calls wait for more. */
enum Standing {
  OPEN,
  /** Another shard may yet have to send it messages that the loss took. */
  OWED(EVERY_MESSAGE),
  /** The same in a FIFO queue. */
  OWED_IN_ORDER(EVERY_MESSAGE, ORDER),
  /** It is newer than the loss, but its neighbours are {@link #STALE}. */
  NEW(EVERY_QUEUE),
  /** Some shard has not answered, and may have taken any of its messages. */
  STALE(EVERY_QUEUE, EVERY_MESSAGE, NO_STALE_MESSAGE),
  STALE_AND_OWED_IN_ORDER(EVERY_QUEUE, EVERY_MESSAGE, NO_STALE_MESSAGE, ORDER),
  /** The {@link Recall}'s first round is under way. */
  ASKING(EVERY_QUEUE, EVERY_MESSAGE, NO_STALE_MESSAGE, ORDER, FIRST_ROUND),
  /** The two stores have yet to agree. */
  RECOVERING(EVERY_QUEUE, EVERY_MESSAGE, NO_STALE_MESSAGE, ORDER, FIRST_ROUND, VIEWS),
  /** This node's catalog has yet to hear of an earlier release's loss. */
  UNKNOWN(Need.values());

  private final ImmutableSet<Need> unmet;

  Standing(Need... unmet) {
    this.unmet = Sets.immutableEnumSet(List.of(unmet));
  }

  boolean holdsBack(CallKind kind) {
    return unmet.contains(kind.need());
  }
}
