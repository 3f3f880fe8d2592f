package com.tidewell.tideq.gateway.filter;

import com.tidewell.tideq.gateway.filter.Fields.Kind;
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
      int first = message.first(path, Kind.VALUE, from);
      int end = message.first(path, Kind.VALUE, to);
      for (int i = first; i < end; i++) {
        if (matches(message.value(message.placeOf(i), effort), effort)) return true;
      }
      boolean isAbsent =
          first == end
              || (message.areFormer() && message.anyBetween(path, Kind.ITEM_START, from, to));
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
      int first = message.first(path, Kind.ITEM_START, from);
      int end = message.first(path, Kind.ITEM_START, to);
      int items = message.first(path, Kind.ITEM_END, 0) - message.first(path, Kind.ITEM_START, 0);
      for (int i = first; i < end; i++) {
        if (inner.holds(message, message.placeOf(i), message.placeOf(i + items), effort))
          return true;
      }
      if (message.areFormer()
          && message.anyBetween(path, Kind.VALUE, from, to)
          && inner.holds(message, from, from, effort)) return true;
      return (first == end || message.anyBetween(path, Kind.OBJECT, from, to))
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
