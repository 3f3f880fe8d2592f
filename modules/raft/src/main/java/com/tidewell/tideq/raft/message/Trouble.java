package com.tidewell.tideq.raft.message;

/** What a leader admits in its heartbeats. Its followers judge whether it is to blame. */
public enum Trouble {
  NONE,
  /** No majority has answered it lately. */
  UNANSWERED,
  /** It has entries that do not commit. */
  STUCK;

  static final Trouble[] ALL = values();
}
