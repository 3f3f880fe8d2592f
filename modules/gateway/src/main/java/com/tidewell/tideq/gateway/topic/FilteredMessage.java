package com.tidewell.tideq.gateway.topic;

import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import com.tidewell.tideq.gateway.filter.Effort;
import com.tidewell.tideq.gateway.filter.FieldPaths;
import com.tidewell.tideq.gateway.filter.Fields;
import com.tidewell.tideq.gateway.filter.FilterException;
import com.tidewell.tideq.gateway.message.Attributes;
import com.tidewell.tideq.gateway.message.Payload;
import com.tidewell.tideq.gateway.wire.JsonScanner;
import com.tidewell.tideq.gateway.wire.Slice;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/**
 * A message as filters see it. Its attributes and its body are read only if one asks, and once.
 *
 * <p>Filters that take too long cost only their author. If that is the topic's owner, the publish
 * is refused. A guest is given the message, as it would be if it removed its filter.
 */
final class FilteredMessage {
  private static final CharMatcher BYTE_ORDER_MARK = CharMatcher.is('\uFEFF');

  private final TopicFilters filters;
  private final Supplier<Optional<Slice>> attributes;
  private final Slice body;
  private final Map<FieldPaths, Optional<Fields>> fields = new HashMap<>();
  private final Effort ofOwner = new Effort();
  private final Effort ofAllGuests = new Effort();
  private final Map<Long, Effort> byGuest = new HashMap<>();

  FilteredMessage(Payload message, TopicFilters filters) {
    this.filters = filters;
    body = message.body;
    attributes = Suppliers.memoize(() -> asJson(message.attributes));
  }

  boolean passes(TopicFilters.Entry entry) {
    var seen =
        fields.computeIfAbsent(
            entry.paths(), paths -> textFor(entry).map(json -> Fields.in(json, paths)));
    if (seen.isEmpty()) return false;
    if (entry.author() == filters.topicOwner) return entry.filter().passes(seen.get(), ofOwner);
    var effort =
        byGuest.computeIfAbsent(entry.author(), _ -> ofAllGuests.forOneOf(filters.guests()));
    try {
      return entry.filter().passes(seen.get(), effort);
    } catch (FilterException _) {
      return true;
    }
  }

  /** As in SNS, an empty set of attributes passes no filter, but for one of version 7. */
  private Optional<Slice> textFor(TopicFilters.Entry entry) {
    if (entry.isOnBodies()) return Optional.of(body);
    var json = attributes.get();
    return json.isEmpty() && entry.paths().areFormer() ? Optional.of(Slice.utf8("{}")) : json;
  }

  private static Optional<Slice> asJson(Slice stored) {
    var text = new ByteArrayOutputStream(stored.length());
    boolean any = false;
    try (var json = JsonMapper.shared().createGenerator(text)) {
      json.writeStartObject();
      for (var each = new Attributes().open(stored); each.next(); ) {
        if (Notification.isReserved(each.name())) continue;
        any = true;
        write(json, each);
      }
      json.writeEndObject();
    }
    return any ? Optional.of(Slice.of(text.toByteArray())) : Optional.empty();
  }

  /** Filters do not see a binary attribute, or an array that is not JSON. */
  private static void write(JsonGenerator json, Attributes attribute) {
    String name = attribute.name().toString();
    var value = attribute.value();
    boolean isNumeric = attribute.type().hasAt(0, "Number");
    if (isNumeric && value.indexOf('[', 0) == value.length()) {
      json.writeName(name).writeNumber(new BigDecimal(value.toString()));
    } else if (isNumeric || attribute.type().is("String.Array")) {
      if (JsonScanner.isJson(value))
        json.writeName(name).writeRawValue(BYTE_ORDER_MARK.trimLeadingFrom(value.toString()));
    } else if (attribute.type().hasAt(0, "String")) {
      json.writeName(name).writeUTF8String(value.array(), value.start(), value.length());
    }
  }
}
