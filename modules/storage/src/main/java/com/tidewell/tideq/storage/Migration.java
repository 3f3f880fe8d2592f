package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.disk.Disk;

/**
 * Lets this build run on data from before format 9, which it reads as it is. Only the identity
 * changes, in one atomic step: earlier builds then refuse the directory, and the node has {@link
 * com.tidewell.tideq.base.ClusterVersion#NONE no version} until its cluster gives it one.
 */
public final class Migration {
  private Migration() {}

  /** An old directory with no log has never stored anything, and needs none. */
  public static boolean isDue(Disk disk) {
    var identity = Identity.load(disk);
    return identity != null && identity.isOld() && !Segments.numbers(disk).isEmpty();
  }

  /** Returns whether it was due. A copy stays known as one. */
  public static boolean run(Disk disk) {
    var old = isDue(disk) ? Identity.load(disk) : null;
    if (old != null) Identity.save(disk, old.version(), old.logId(), old.currentCondition());
    return old != null;
  }
}
