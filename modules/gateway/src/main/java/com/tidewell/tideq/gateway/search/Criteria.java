package com.tidewell.tideq.gateway.search;

import com.google.common.base.Strings;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.wire.Params;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a search looks for. A message must meet all of it.
 *
 * @param text empty, or a part of the body, of the group's ID or of an attribute's value
 * @param attributes whole values by name. A binary one is in base64.
 */
public record Criteria(String text, SortedMap<String, String> attributes) implements Encodable {
  private static final int MAX_BYTES = 4096;

  public static Criteria of(Params params) {
    String text = Strings.nullToEmpty(params.optionalText("Text"));
    var criteria = new Criteria(text, params.textMap("Attributes"));
    if (text.isEmpty() && criteria.attributes.isEmpty()) throw Params.missing("Text or Attributes");
    if (criteria.toBytes().length() > MAX_BYTES)
      throw Params.invalid("Text", "It and the Attributes may take 4 KiB together.");
    return criteria;
  }

  @Override
  public void encode(Encoder out) {
    out.text(text);
    attributes.forEach((name, value) -> out.text(name).text(value));
  }

  static Criteria decode(Decoder in) {
    var criteria = new Criteria(in.text(), new TreeMap<>());
    while (in.remaining() > 0) criteria.attributes.put(in.text(), in.text());
    return criteria;
  }
}
