package com.tidewell.tideq.gateway.filter;

import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** A part of a filter. */
sealed interface Clause {
  /** It sees only the fields between those places: the whole message, or one item of an array. */
  boolean holds(Fields message, int from, int to, Effort effort);

  /** Its strings are apart from its other conditions, since one probe tries them all. */
  record Leaf(int path, Set<String> strings, List<Condition> others) implements Clause {
    @Override
    public boolean holds(Fields message, int from, int to, Effort effort) {
      var values = message.at(path).values;
      int first = values.countBefore(from);
      int end = values.countBefore(to);
      for (int i = first; i < end; i++) {
        if (matches(message.value(values.get(i), effort), effort)) return true;
      }
      boolean isAbsent =
          first == end || (message.areFormer() && message.at(path).itemStarts.anyBetween(from, to));
      return isAbsent && matches(MissingNode.getInstance(), effort);
    }

    private boolean matches(JsonNode value, Effort effort) {
      effort.step();
      if (value.isString() && strings.contains(value.asString())) return true;
      for (int i = 0; i < others.size(); i++) {
        if (i > 0) effort.step();
        if (others.get(i).holds(value, effort)) return true;
      }
      return false;
    }
  }

  /** In an array of objects, one item must meet all of the inner clause. */
  record Nested(int path, Clause inner) implements Clause {
    @Override
    public boolean holds(Fields message, int from, int to, Effort effort) {
      effort.step();
      var field = message.at(path);
      int first = field.itemStarts.countBefore(from);
      int end = field.itemStarts.countBefore(to);
      for (int i = first; i < end; i++) {
        if (inner.holds(message, field.itemStarts.get(i), field.itemEnds.get(i), effort))
          return true;
      }
      if (message.areFormer()
          && field.values.anyBetween(from, to)
          && inner.holds(message, from, from, effort)) return true;
      return (first == end || field.objects.anyBetween(from, to))
          && inner.holds(message, from, to, effort);
    }
  }

  /** It holds if all of them do, or else if any does. */
  record Group(boolean needsAll, List<Clause> clauses) implements Clause {
    static Clause of(boolean needsAll, List<Clause> clauses) {
      return clauses.size() == 1 ? clauses.getFirst() : new Group(needsAll, List.copyOf(clauses));
    }

    @Override
    public boolean holds(Fields message, int from, int to, Effort effort) {
      for (int i = 0; i < clauses.size(); i++) {
        if (clauses.get(i).holds(message, from, to, effort) != needsAll) return !needsAll;
      }
      return needsAll;
    }
  }
}
