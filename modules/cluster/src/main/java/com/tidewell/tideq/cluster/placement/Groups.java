package com.tidewell.tideq.cluster.placement;

import com.tidewell.tideq.api.Admin;
import java.util.List;

/** How Raft groups are numbered. For placement, the catalog counts as a shard with one group. */
public final class Groups {
  public static final int CATALOG = 0;
  public static final int CATALOG_SHARD = Admin.CATALOG;

  private Groups() {}

  public static int stream(int shard) {
    return 2 * shard + 1;
  }

  public static int state(int shard) {
    return 2 * shard + 2;
  }

  public static List<Integer> of(int shard) {
    return shard == CATALOG_SHARD ? List.of(CATALOG) : List.of(stream(shard), state(shard));
  }

  public static int shardOf(int group) {
    return Math.floorDiv(group - 1, 2);
  }

  public static String kind(int group) {
    if (group == CATALOG) return "catalog";
    return group == stream(shardOf(group)) ? "stream" : "state";
  }

  public static String describe(int shard) {
    return shard == CATALOG_SHARD ? "the catalog" : "shard " + shard;
  }
}
