package com.tidewell.tideq.gateway.topic;

import com.tidewell.tideq.gateway.filter.Effort;
import com.tidewell.tideq.gateway.filter.Filter;
import com.tidewell.tideq.gateway.message.Attributes;
import com.tidewell.tideq.gateway.message.Payload;
import com.tidewell.tideq.gateway.wire.Slice;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.BigIntegerNode;
import tools.jackson.databind.node.DoubleNode;
import tools.jackson.databind.node.MissingNode;

/**
 * A message as filters see it. Its attributes and its body are parsed only if one asks, and once.
 */
final class FilteredMessage {
  private final Payload message;
  private final Effort effort = new Effort();
  private @Nullable JsonNode attributes;
  private @Nullable JsonNode body;

  FilteredMessage(Payload message) {
    this.message = message;
  }

  /** A body that is no JSON object passes no filter on bodies. */
  boolean passes(Filter filter, boolean onBody) {
    var seen = onBody ? body() : attributes();
    return seen.isObject() && filter.passes(seen, effort);
  }

  private JsonNode body() {
    if (body == null) body = parse(message.body);
    return body;
  }

  private JsonNode attributes() {
    if (attributes != null) return attributes;
    var all = JsonMapper.shared().createObjectNode();
    for (var each = new Attributes().open(message.attributes); each.next(); ) {
      if (Notification.isReserved(each.name())) continue;
      String name = each.name().toString();
      if (each.type().is("String.Array")) all.set(name, parse(each.value()));
      else if (each.type().hasAt(0, "String")) all.put(name, each.value().toString());
      else if (each.type().hasAt(0, "Number")) all.set(name, number(each.value()));
    }
    attributes = all;
    return all;
  }

  private static JsonNode number(Slice text) {
    var number = new BigDecimal(text.toString());
    return number.scale() == 0
        ? BigIntegerNode.valueOf(number.toBigInteger())
        : DoubleNode.valueOf(number.doubleValue());
  }

  private static JsonNode parse(Slice json) {
    try {
      return JsonMapper.shared().readTree(json.array(), json.start(), json.length());
    } catch (JacksonException _) {
      return MissingNode.getInstance();
    }
  }
}
