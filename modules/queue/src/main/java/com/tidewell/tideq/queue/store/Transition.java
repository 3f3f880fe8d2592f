package com.tidewell.tideq.queue.store;

import static com.tidewell.tideq.queue.store.MessageState.ABSENT;
import static com.tidewell.tideq.queue.store.MessageState.FINISHED;
import static com.tidewell.tideq.queue.store.MessageState.FORMER_MOVING;
import static com.tidewell.tideq.queue.store.MessageState.FORWARDED;
import static com.tidewell.tideq.queue.store.MessageState.LEASED;
import static com.tidewell.tideq.queue.store.MessageState.MOVED;
import static com.tidewell.tideq.queue.store.MessageState.MOVING;
import static com.tidewell.tideq.queue.store.MessageState.RETURNED;

import com.tidewell.tideq.base.Invariant;
import java.util.Arrays;

/** Every change of a {@link MessageRecord}'s state. None leads out of a finished one. */
enum Transition {
  // Leases.
  CLAIM(LEASED, /* from: */ ABSENT, LEASED, RETURNED),
  /** A replay or a change of visibility, which keeps the receipt. */
  RENEW(LEASED, /* from: */ LEASED, RETURNED),
  HAND_BACK(LEASED, /* from: */ LEASED, RETURNED),
  DELETE(FINISHED, /* from: */ LEASED, RETURNED),
  /** By its age, or by its ID. */
  EXPIRE(FINISHED, /* from: */ ABSENT, LEASED, RETURNED),

  // Moves.
  DEPART(MOVING, /* from: */ ABSENT, LEASED, RETURNED),
  ARRIVE(MOVED, /* from: */ MOVING, FORMER_MOVING, MOVED),
  /** Its target cannot lose it any more, or it is given up. */
  END_MOVE(FINISHED, /* from: */ MOVING, FORMER_MOVING, MOVED),
  COME_BACK(RETURNED, /* from: */ MOVING, FORMER_MOVING, MOVED),

  // After an accepted loss.
  /** Another shard, or a note, knows of a move that this record may have forgotten. */
  RECALL_MOVE(MOVING, /* from: */ ABSENT, LEASED, RETURNED, MOVING, FORMER_MOVING, MOVED),
  LOSE_BODY(FINISHED, /* from: */ ABSENT, LEASED, RETURNED, FORMER_MOVING),
  LOSE_LEAVING_BODY(FORWARDED, /* from: */ MOVING, MOVED);

  private final MessageState to;

  /** A bit for each state. */
  private final int from;

  Transition(MessageState to, MessageState... from) {
    this.to = to;
    this.from = Arrays.stream(from).mapToInt(Transition::bitOf).sum();
  }

  boolean leaves(MessageState state) {
    return (from & bitOf(state)) != 0;
  }

  MessageState applyTo(MessageState state) {
    if (!leaves(state)) throw Invariant.broken("a message that is %s cannot %s", state, this);
    return to;
  }

  @SuppressWarnings("EnumOrdinal") // The bits are never stored.
  private static int bitOf(MessageState state) {
    return 1 << state.ordinal();
  }
}
