package com.tidewell.tideq.gateway.filter;

import com.google.common.base.Splitter;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Numbers the paths that some filters name, so that one pass over a message can find all that they
 * ask for. Any thread may use it once its last filter is made.
 */
public final class FieldPaths {
  static final int ROOT = 0;
  static final int NONE = -1;
  static final int MAX_DEPTH = 16;

  final boolean areNested;

  /**
   * Whether its filters mean what they did in version 7. There a dot is a plain character, any
   * value exists, and each item of an array is asked by itself whether a field is absent.
   */
  private final boolean areFormer;

  private final Map<String, Integer> names = new HashMap<>();
  private final Long2IntOpenHashMap children = new Long2IntOpenHashMap(0);

  private FieldPaths(boolean areNested, boolean areFormer) {
    this.areFormer = areFormer;
    this.areNested = areNested;
  }

  public static FieldPaths inBodies() {
    return new FieldPaths(true, false);
  }

  public static FieldPaths inAttributes() {
    return new FieldPaths(false, false);
  }

  /** For filters that keep the meaning which they had in version 7. */
  public static FieldPaths former(boolean areNested) {
    return new FieldPaths(areNested, true);
  }

  public boolean areFormer() {
    return areFormer;
  }

  /**
   * The names that a key stands for, below so many others. As in SNS, a dot is the same as an
   * object, in a filter and in a body. Below the deepest level it is a plain character.
   */
  List<String> namesIn(String key, int depth) {
    return areNested && !areFormer && depth < MAX_DEPTH && key.indexOf('.') >= 0
        ? Splitter.on('.').limit(MAX_DEPTH + 1 - depth).splitToList(key)
        : List.of(key);
  }

  int add(int parent, String name) {
    int number = names.computeIfAbsent(name, _ -> names.size());
    children.putIfAbsent(edge(parent, number), children.size() + 1);
    return find(parent, name);
  }

  /** {@link #NONE} if no filter names it. */
  int find(int parent, String name) {
    Integer number = names.get(name);
    return number == null ? NONE : children.getOrDefault(edge(parent, number), NONE);
  }

  private static long edge(int parent, int name) {
    return (long) parent << Integer.SIZE | name;
  }
}
