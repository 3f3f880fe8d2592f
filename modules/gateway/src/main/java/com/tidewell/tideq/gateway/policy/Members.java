package com.tidewell.tideq.gateway.policy;

import java.util.List;
import tools.jackson.databind.JsonNode;

/** Reads the members of a policy's JSON. */
final class Members {
  private Members() {}

  static void allowOnly(JsonNode object, String... members) {
    for (String name : object.propertyNames()) {
      if (!List.of(members).contains(name)) throw notEnforced(name);
    }
  }

  /** The items of an array, or else the value itself. */
  static List<JsonNode> items(JsonNode value) {
    if (value.isMissingNode()) return List.of();
    return value.isArray() ? List.copyOf(value.values()) : List.of(value);
  }

  static List<String> texts(JsonNode value) {
    var items = items(value);
    if (items.stream().anyMatch(item -> item.isContainer() || item.isNull()))
      throw new InvalidPolicyException("A string, or a list of them, is missing.");
    return items.stream().map(JsonNode::asString).toList();
  }

  static InvalidPolicyException notEnforced(String name) {
    return new InvalidPolicyException(
        "Tideq does not enforce '" + name + "', so it cannot be set.");
  }
}
