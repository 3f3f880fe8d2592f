package com.tidewell.tideq.gateway.wire;

/** The maps of the API, with their names in JSON and as repeated Query fields or XML elements. */
public enum MapShape {
  ATTRIBUTES("Attributes", "Attribute", "Name"),
  MESSAGE_ATTRIBUTES("MessageAttributes", "MessageAttribute", "Name"),
  SYSTEM_ATTRIBUTES("MessageSystemAttributes", "MessageSystemAttribute", "Name"),
  TAGS("Tags", "Tag", "Key");

  private final String member;
  private final String element;
  private final String key;

  MapShape(String member, String element, String key) {
    this.member = member;
    this.element = element;
    this.key = key;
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
