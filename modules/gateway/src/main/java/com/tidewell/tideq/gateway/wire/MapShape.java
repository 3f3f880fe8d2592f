package com.tidewell.tideq.gateway.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The maps of the API, with their names in JSON and as repeated Query fields or XML elements. */
public enum MapShape {
  ATTRIBUTES("Attributes", "Attribute", "Name"),
  MESSAGE_ATTRIBUTES("MessageAttributes", "MessageAttribute", "Name"),
  SYSTEM_ATTRIBUTES("MessageSystemAttributes", "MessageSystemAttribute", "Name"),
  TAGS("Tags", "Tag", "Key");

  private static final List<MapShape> ALL = List.of(values());

  private final String member;
  private final String element;
  private final String key;

  MapShape(String member, String element, String key) {
    this.member = member;
    this.element = element;
    this.key = key;
  }

  static @Nullable MapShape ofElement(String element) {
    for (var shape : ALL) {
      if (shape.element.equals(element)) return shape;
    }
    return null;
  }

  String member() {
    return member;
  }

  String element() {
    return element;
  }

  String key() {
    return key;
  }
}
