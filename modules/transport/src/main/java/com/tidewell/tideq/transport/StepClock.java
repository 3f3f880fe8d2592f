package com.tidewell.tideq.transport;

/**
 * A thread's clocks, read at most once for each step: a task, a frame or a round of clients. Each
 * reading waits for all loads under way, and the layers ask some twenty times for a message.
 *
 * <p>A step's input is there before its first reading. So a pause later in the step looks like one
 * just after a reading of the real clock, which any code must bear.
 */
final class StepClock {
  private static final long UNREAD = Long.MIN_VALUE;

  private long uptimeMillis = UNREAD;
  private long wallMillis = UNREAD;

  void nextStep() {
    uptimeMillis = UNREAD;
    wallMillis = UNREAD;
  }

  long uptimeMillis() {
    if (uptimeMillis == UNREAD) uptimeMillis = MovableLoop.uptimeMillis();
    return uptimeMillis;
  }

  long wallMillis() {
    if (wallMillis == UNREAD) wallMillis = System.currentTimeMillis();
    return wallMillis;
  }
}
