package com.tidewell.tideq.api;

import com.google.common.base.CaseFormat;

/** Unfinished work in a form from before version 8. An accepted loss can lose or double it. */
public enum Leftover {
  MOVES,
  TASKS,
  PUBLISHES,
  SALVAGES,

  /** The shard's leader has yet to look. */
  UNKNOWN;

  /** The vital that is there while a node leads that shard, and finds this in it. */
  public String vital(int shard) {
    return "old"
        + CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, name())
        + "InShard"
        + shard;
  }
}
