package com.tidewell.tideq.api;

import com.google.common.collect.ImmutableSortedMap;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.Map;
import java.util.SortedMap;

/**
 * What a tenant has set on a queue.
 *
 * @param rules what the queue's shards enforce; the gateway enforces the rest
 * @param documents further attributes by name, as the tenant wrote them, such as {@code Policy}
 */
public record QueueSettings(
    Rules rules,
    int visibilitySeconds,
    int delaySeconds,
    int waitSeconds,
    int maxMessageBytes,
    SortedMap<String, String> documents,
    SortedMap<String, String> tags)
    implements Encodable {
  @Override
  public void encode(Encoder out) {
    out.value(rules).number(visibilitySeconds).number(delaySeconds).number(waitSeconds);
    out.number(maxMessageBytes);
    encode(out, documents);
    encode(out, tags);
  }

  private static void encode(Encoder out, SortedMap<String, String> map) {
    out.list(map.entrySet(), (to, entry) -> to.text(entry.getKey()).text(entry.getValue()));
  }

  public static QueueSettings decode(Decoder in) {
    return new QueueSettings(
        Rules.decode(in),
        in.smallNumber(),
        in.smallNumber(),
        in.smallNumber(),
        in.smallNumber(),
        decodeMap(in),
        decodeMap(in));
  }

  private static SortedMap<String, String> decodeMap(Decoder in) {
    return ImmutableSortedMap.copyOf(in.list(from -> Map.entry(from.text(), from.text())));
  }
}
