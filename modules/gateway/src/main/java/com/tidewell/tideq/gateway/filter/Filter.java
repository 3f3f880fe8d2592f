package com.tidewell.tideq.gateway.filter;

import com.google.common.collect.ImmutableSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * A filter policy. A message passes if every key matches, and a key matches if any of its
 * conditions holds. Where the message has an array, any of its items may match.
 */
public final class Filter {
  private static final int MAX_CONDITIONS = 150;
  private static final String OR = "$or";
  private static final Pattern ESCAPE = Pattern.compile("\\\\[*\\\\]");

  /** The clauses on one object, gathered from all the keys that lead there. */
  private static final class Level {
    final List<Clause> own = new ArrayList<>();
    final Map<Integer, Level> nested = new LinkedHashMap<>();

    Level at(int path) {
      return nested.computeIfAbsent(path, _ -> new Level());
    }

    Clause toClause() {
      var all = new ArrayList<>(own);
      nested.forEach((path, level) -> all.add(new Clause.Nested(path, level.toClause())));
      return Clause.Group.of(true, all);
    }
  }

  private final FieldPaths paths;
  private final Clause root;
  private int conditions;
  private int longestPath;

  /** Throws {@link FilterException} only if no release took it. It adds its paths to those. */
  public static Filter of(JsonNode policy, FieldPaths paths) {
    return new Filter(policy, paths);
  }

  /** Throws {@link FilterException} unless it may be set. New rules go here alone. */
  public static void check(JsonNode policy, boolean isOnBodies) {
    var paths = isOnBodies ? FieldPaths.inBodies() : FieldPaths.inAttributes();
    var filter = of(policy, paths);
    if (filter.longestPath > FieldPaths.MAX_DEPTH) throw tooDeep();
    if (filter.conditions > MAX_CONDITIONS && combinations(policy) > MAX_CONDITIONS)
      throw new FilterException(
          "It may have at most %d conditions, or as many combinations of its keys' conditions."
              .formatted(MAX_CONDITIONS));
    for (var pattern : policy.findValues("wildcard")) {
      if (ESCAPE.matcher(pattern.stringValueOpt().orElse("")).find())
        throw new FilterException(
            "A wildcard has no escapes, so a backslash cannot precede a star or another.");
    }
  }

  /** As SNS counts them: keys multiply, and the choices of {@code $or} add up. */
  private static double combinations(JsonNode policy) {
    double product = 1;
    for (var member : policy.properties()) {
      var value = member.getValue();
      if (value.isObject()) product *= combinations(value);
      else if (member.getKey().equals(OR))
        product *= value.valueStream().mapToDouble(Filter::combinations).sum();
      else product *= value.size();
    }
    return product;
  }

  private Filter(JsonNode policy, FieldPaths paths) {
    this.paths = paths;
    root = read(policy, FieldPaths.ROOT, 0, 1);
  }

  /** The fields are those at its paths. Throws {@link FilterException} if the effort is spent. */
  public boolean passes(Fields message, Effort effort) {
    return root.holds(message, 0, Integer.MAX_VALUE, effort);
  }

  private Clause read(JsonNode policy, int path, int depth, int nesting) {
    var level = new Level();
    gather(policy, level, path, depth, nesting);
    return level.toClause();
  }

  /** The depth counts the names on the path, and the nesting the policy's own objects. */
  private void gather(JsonNode policy, Level into, int parent, int depth, int nesting) {
    if (!policy.isObject() || policy.isEmpty())
      throw new FilterException("It must be made of objects that are not empty.");
    if (nesting > FieldPaths.MAX_DEPTH) throw tooDeep();
    for (var member : policy.properties()) {
      String key = member.getKey();
      var value = checked(key, member.getValue());
      if (key.equals(OR) && value.isArray()) {
        var choices = value.valueStream().map(each -> read(each, parent, depth, nesting + 1));
        into.own.add(Clause.Group.of(false, choices.toList()));
        continue;
      }
      var names = paths.namesIn(key, depth);
      longestPath = Math.max(longestPath, depth + names.size());
      var level = into;
      int path = paths.add(parent, names.getFirst());
      for (String name : names.subList(1, names.size())) {
        level = level.at(path);
        path = paths.add(path, name);
      }
      if (value.isObject()) gather(value, level.at(path), path, depth + names.size(), nesting + 1);
      else level.own.add(leaf(path, value));
    }
  }

  private JsonNode checked(String key, JsonNode value) {
    if (value.isObject() && !paths.areNested)
      throw new FilterException("It can be nested only if FilterPolicyScope is MessageBody.");
    if (!value.isObject() && (!value.isArray() || value.isEmpty()))
      throw new FilterException("The value of " + key + " must be an array that is not empty.");
    return value;
  }

  private Clause leaf(int path, JsonNode items) {
    conditions += items.size();
    return new Clause.Leaf(
        path,
        items
            .valueStream()
            .filter(JsonNode::isString)
            .map(JsonNode::asString)
            .collect(ImmutableSet.toImmutableSet()),
        items
            .valueStream()
            .filter(each -> !each.isString())
            .map(paths.areFormer() ? Conditions::parseFormer : Conditions::parse)
            .toList());
  }

  private static FilterException tooDeep() {
    return new FilterException(
        "It may have at most " + FieldPaths.MAX_DEPTH + " levels, of objects or of dots in keys.");
  }
}
