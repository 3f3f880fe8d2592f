package com.tidewell.tideq.harness.rig;

import java.util.Map;
import java.util.TreeMap;

/** The cluster to create. The settings are added to each {@code node.yaml}. */
public record ClusterSpec(int nodes, int shards, Map<String, Integer> settings, Build build) {
  public ClusterSpec with(String setting, int value) {
    Map<String, Integer> more = new TreeMap<>(settings);
    more.put(setting, value);
    return new ClusterSpec(nodes, shards, more, build);
  }

  public ClusterSpec of(Build founder) {
    return new ClusterSpec(nodes, shards, settings, founder);
  }
}
