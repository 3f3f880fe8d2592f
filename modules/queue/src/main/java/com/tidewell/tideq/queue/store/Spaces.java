package com.tidewell.tideq.queue.store;

import it.unimi.dsi.fastutil.HashCommon;

/** Where a subject's records lie in the state store: each subject has two spaces. */
public final class Spaces {
  public static final long PROFILE_KEY = 1;

  /** Beside a profile: the floor from before an earlier release began to copy the subject. */
  public static final long OWN_FLOOR_KEY = 2;

  /** Beside a topic's profile, just below every {@link #lossNoteKey}: see {@code Fanouts}. */
  public static final long CURSORS_KEY = lossNoteKey(0) - 1;

  /** Holds what concerns the whole shard. No queue has the subject 0. */
  public static final long SHARD = profile(0);

  /** No queue has this subject, or a higher one. */
  public static final long SUBJECTS_END = 1L << 61;

  /** See {@code ArrivalNotes}. */
  public static final long MOVES_TAKEN = profile(SUBJECTS_END);

  public static final long COPIES_TAKEN = profile(SUBJECTS_END + 1);

  /** See {@code PurgeHolds}. */
  public static final long PURGES = profile(SUBJECTS_END + 2);

  /** In {@link #SHARD}: see {@code Recovered}. */
  public static final long RECOVERED_KEY = 2;

  /** In {@link #SHARD}: see {@code Recall}. */
  public static final long RECALLED_KEY = 3;

  /** Beside a profile: the lowest {@link #strandedIndexKey}. */
  public static final long STRANDED_INDEX = 1L << 61;

  /** In {@link #SHARD}: every higher key is a {@link #gapsKey}. */
  public static final long GAPS = 1L << 62;

  /** The heap has an entry for each 32,768 keys in use, so the keys of one loss lie close. */
  private static final int GAP_KEYS = 1 << 24;

  private Spaces() {}

  /** Holds a {@link MessageRecord} under each sequence number that has one. */
  public static long messages(long subject) {
    return subject << 1;
  }

  /** Holds the {@link Profile}, out of reach of the floor that a purge raises. */
  public static long profile(long subject) {
    return subject << 1 | 1;
  }

  /** See {@code FormerHandovers}. It is below every stretch's. */
  public static long handoverKey(long targetSubject) {
    return OWN_FLOOR_KEY + targetSubject;
  }

  /** In {@link #SHARD}: see {@code MovePauses}. */
  public static long pauseKey(int targetShard) {
    return (1L << 32) + targetShard;
  }

  /** See {@code FormerLineage}. */
  public static long stretchKey(int generation, long lastSequence) {
    return ((long) generation << 48) + lastSequence;
  }

  /** See {@code LossNotes}. Only the keys of a {@code StrandedLease} are higher. */
  public static long lossNoteKey(long losses) {
    return (1L << 56) + losses;
  }

  /** See {@code StrandedLease}. */
  public static long strandedKey(long sequence) {
    return (1L << 60) + sequence;
  }

  /**
   * It includes the losses before the arrival, since a move can be lost twice, and a key can be
   * created only once.
   */
  public static long strandedIndexKey(MoveId move, long losses) {
    return STRANDED_INDEX
        + Math.floorMod(HashCommon.murmurHash3(losses) + move.trail(), STRANDED_INDEX);
  }

  /** Messages can share it. It includes the losses, since a key can be created only once. */
  public static long gapsKey(long message, long losses) {
    return GAPS + losses * GAP_KEYS + Math.floorMod(message, GAP_KEYS);
  }

  public static boolean isProfile(long space) {
    return (space & 1) == 1;
  }

  public static long subject(long space) {
    return space >>> 1;
  }
}
