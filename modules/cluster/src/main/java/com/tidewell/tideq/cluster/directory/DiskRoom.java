package com.tidewell.tideq.cluster.directory;

import java.util.function.Consumer;

/** Says whether a tenant may take more of the disks. */
@FunctionalInterface
public interface DiskRoom {
  /** Answers on any loop. Nothing is reserved. */
  void admitsQueue(long account, int shard, Consumer<Boolean> done);
}
