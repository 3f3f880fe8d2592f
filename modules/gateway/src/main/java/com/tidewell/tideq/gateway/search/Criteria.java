package com.tidewell.tideq.gateway.search;

import com.google.common.base.Strings;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.wire.Params;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a search looks for. A message must meet all of it.
 *
 * @param text empty, or a part of the body, of the group's ID or of an attribute's value
 * @param attributes whole values by name. A binary one is in base64.
 * @param owner the queue's account, if messages that cannot be its own are to count as unreadable.
 *     It needs version 8.
 */
public record Criteria(String text, SortedMap<String, String> attributes, OptionalLong owner)
    implements Encodable {
  private static final int MAX_BYTES = 4096;

  public static Criteria of(Params params) {
    String text = Strings.nullToEmpty(params.optionalText("Text"));
    var criteria = new Criteria(text, params.textMap("Attributes"), OptionalLong.empty());
    if (text.isEmpty() && criteria.attributes.isEmpty()) throw Params.missing("Text or Attributes");
    if (criteria.toBytes().length() > MAX_BYTES)
      throw Params.invalid("Text", "It and the Attributes may take 4 KiB together.");
    return criteria;
  }

  public Criteria inQueueOf(long account) {
    return new Criteria(text, attributes, OptionalLong.of(account));
  }

  /** The owner is a last text with no value after it. */
  @Override
  public void encode(Encoder out) {
    out.text(text);
    attributes.forEach((name, value) -> out.text(name).text(value));
    owner.ifPresent(account -> out.text(Long.toString(account)));
  }

  static Criteria decode(Decoder in) {
    var criteria = new Criteria(in.text(), new TreeMap<>(), OptionalLong.empty());
    while (in.remaining() > 0) {
      String name = in.text();
      if (in.remaining() == 0) return criteria.inQueueOf(Long.parseLong(name));
      criteria.attributes.put(name, in.text());
    }
    return criteria;
  }
}
