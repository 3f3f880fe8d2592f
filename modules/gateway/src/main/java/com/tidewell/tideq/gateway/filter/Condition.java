package com.tidewell.tideq.gateway.filter;

import tools.jackson.databind.JsonNode;

/** One item of a filter's array. */
@FunctionalInterface
interface Condition {
  /** The value is no array. It is a missing node if the message lacks the key. */
  boolean holds(JsonNode value, Effort effort);
}
