package com.tidewell.tideq.queue;

/** Where a subject's records lie in the state store: each subject has two spaces. */
final class Spaces {
  /** The other keys of a profile space hold its {@link Handovers} and its {@link Lineage}. */
  static final long PROFILE_KEY = 1;

  static final long OWN_FLOOR_KEY = 2;

  private static final int SEQUENCE_BITS = 48;

  private Spaces() {}

  /** Holds a {@link MessageRecord} under each sequence number that has one. */
  static long messages(long subject) {
    return subject << 1;
  }

  /** Holds the {@link Profile}, out of reach of the floor that a purge raises. */
  static long profile(long subject) {
    return subject << 1 | 1;
  }

  /** Below every stretch's. */
  static long handoverKey(long targetSubject) {
    return OWN_FLOOR_KEY + targetSubject;
  }

  static long stretchKey(int generation, long lastSequence) {
    return (long) generation << SEQUENCE_BITS | lastSequence;
  }

  static boolean isProfile(long space) {
    return (space & 1) == 1;
  }

  static long subject(long space) {
    return space >>> 1;
  }
}
