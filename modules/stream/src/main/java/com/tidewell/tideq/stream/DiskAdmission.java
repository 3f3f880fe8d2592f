package com.tidewell.tideq.stream;

/**
 * Decides which subjects may take more of the disks. It only decides what this node proposes, so it
 * need not be the same on every replica.
 */
@FunctionalInterface
public interface DiskAdmission {
  DiskAdmission WHILE_THERE_IS_ROOM = (_, roomBytes) -> roomBytes > 0;

  /** The room is what a majority of the stream's replicas has for new messages. */
  boolean admits(long subject, long roomBytes);

  /** The same for a message that is already stored elsewhere, and frees that place by arriving. */
  default boolean admitsArrival(long subject, long roomBytes) {
    return admits(subject, roomBytes);
  }
}
