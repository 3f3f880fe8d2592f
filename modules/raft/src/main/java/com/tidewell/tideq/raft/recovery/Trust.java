package com.tidewell.tideq.raft.recovery;

import com.tidewell.tideq.base.Decoder;

/** How far a replica can be relied on to remember its votes and entries. Best first. */
public enum Trust {
  TRUSTED,
  /** Intact, but possibly old. It votes only in an election that every voter joins. */
  COPIED,
  /** It has forgotten something, or never knew. It may join an election, but has no vote. */
  LOST;

  private static final Trust[] ALL = values();

  public static Trust decode(Decoder in) {
    return in.choice(ALL);
  }
}
