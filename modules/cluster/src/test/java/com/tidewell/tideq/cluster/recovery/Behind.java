package com.tidewell.tideq.cluster.recovery;

import com.tidewell.tideq.cluster.placement.Groups;

/** The stores that node 1 no longer hears of. */
enum Behind {
  STREAM,
  STATE,
  BOTH;

  int[] groups(int shard) {
    return switch (this) {
      case STREAM -> new int[] {Groups.stream(shard)};
      case STATE -> new int[] {Groups.state(shard)};
      case BOTH -> new int[] {Groups.stream(shard), Groups.state(shard)};
    };
  }
}
