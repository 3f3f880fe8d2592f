package com.tidewell.tideq.queue.store;

/** What has become of a message, as its record says. {@link Transition} has the ways between. */
enum MessageState {
  /** It was never received, and has no record. */
  ABSENT,
  /** Hidden until a time, and then free to be claimed again. */
  LEASED,
  /** Back from a move that was not made. It is free, and its last receipt may still be valid. */
  RETURNED,
  MOVING,
  /** Moving since before version 7. */
  FORMER_MOVING,
  /** Its target has it. The body is kept in case that loses it. */
  MOVED,
  FINISHED,
  /** Finished by the loss of its body, while it was moving or moved. */
  FORWARDED
}
