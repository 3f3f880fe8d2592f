package com.tidewell.tideq.gateway.filter;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * A filter policy. A message passes if every key matches, and a key matches if any of its
 * conditions holds. Where the message has an array, any of its items may match.
 */
public final class Filter {
  private static final int MAX_CONDITIONS = 150;
  private static final int MAX_DEPTH = 16;
  private static final String OR = "$or";

  private sealed interface Clause {}

  /** Its strings are apart from its other conditions, since one probe tries them all. */
  private record Leaf(String key, Set<String> strings, List<Condition> others) implements Clause {}

  private record Nested(String key, Filter filter) implements Clause {}

  private record AnyOf(List<Filter> filters) implements Clause {}

  private final List<Clause> clauses = new ArrayList<>(1);
  private int conditions;

  /** Throws {@link FilterException}. Only a filter on bodies may have an object under a key. */
  public static Filter of(JsonNode policy, boolean mayNest) {
    return new Filter(policy, mayNest, 1);
  }

  private Filter(JsonNode policy, boolean mayNest, int depth) {
    if (!policy.isObject() || policy.isEmpty())
      throw new FilterException("It must be made of objects that are not empty.");
    if (depth > MAX_DEPTH) throw new FilterException("It is nested too deeply.");
    for (var member : policy.properties())
      clauses.add(clause(member.getKey(), member.getValue(), mayNest, depth));
    if (conditions > MAX_CONDITIONS)
      throw new FilterException("It may have at most " + MAX_CONDITIONS + " conditions.");
  }

  private Clause clause(String key, JsonNode value, boolean mayNest, int depth) {
    if (value.isObject()) {
      if (mayNest) return new Nested(key, inner(value, true, depth));
      throw new FilterException("It can be nested only if FilterPolicyScope is MessageBody.");
    }
    if (!value.isArray() || value.isEmpty())
      throw new FilterException("The value of " + key + " must be an array that is not empty.");
    if (key.equals(OR))
      return new AnyOf(value.valueStream().map(each -> inner(each, mayNest, depth)).toList());
    conditions += value.size();
    return new Leaf(
        key,
        value
            .valueStream()
            .filter(JsonNode::isString)
            .map(JsonNode::asString)
            .collect(Collectors.toUnmodifiableSet()),
        value.valueStream().filter(each -> !each.isString()).map(Conditions::parse).toList());
  }

  private Filter inner(JsonNode policy, boolean mayNest, int depth) {
    var filter = new Filter(policy, mayNest, depth + 1);
    conditions += filter.conditions;
    return filter;
  }

  public boolean passes(JsonNode message, Effort effort) {
    for (int i = 0; i < clauses.size(); i++) {
      effort.step();
      boolean matches =
          switch (clauses.get(i)) {
            case Leaf leaf -> matches(leaf, message.path(leaf.key), effort);
            case Nested nested ->
                any(message.path(nested.key), effort, item -> nested.filter.passes(item, effort));
            case AnyOf any -> any.filters.stream().anyMatch(each -> each.passes(message, effort));
          };
      if (!matches) return false;
    }
    return true;
  }

  private static boolean matches(Leaf leaf, JsonNode value, Effort effort) {
    if (value.isArray()) return any(value, effort, item -> matches(leaf, item, effort));
    if (value.isString() && leaf.strings.contains(value.asString())) return true;
    for (int i = 0; i < leaf.others.size(); i++) {
      effort.step();
      if (leaf.others.get(i).holds(value, effort)) return true;
    }
    return false;
  }

  /** An empty array is as good as no value. */
  private static boolean any(JsonNode value, Effort effort, Predicate<JsonNode> test) {
    effort.step();
    if (!value.isArray()) return test.test(value);
    if (value.isEmpty()) return test.test(MissingNode.getInstance());
    for (var item : value) {
      if (any(item, effort, test)) return true;
    }
    return false;
  }
}
