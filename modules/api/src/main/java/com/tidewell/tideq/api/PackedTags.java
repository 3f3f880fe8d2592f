package com.tidewell.tideq.api;

import com.google.common.collect.ForwardingSortedMap;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A queue's tags, kept encoded and decoded at each use. Every node holds every queue's tags, and
 * few calls read them. As strings they would take many times the memory.
 */
final class PackedTags extends ForwardingSortedMap<String, String> {
  private static final PackedTags NONE = new PackedTags(new Encoder(1).number(0).toBytes());

  private final Bytes encoded;

  private PackedTags(Bytes encoded) {
    this.encoded = encoded.compact();
  }

  static PackedTags of(SortedMap<String, String> tags) {
    if (tags instanceof PackedTags packed) return packed;
    if (tags.isEmpty()) return NONE;
    var out = new Encoder(64);
    QueueSettings.encode(out, tags);
    return new PackedTags(out.toBytes());
  }

  static PackedTags decode(Decoder in) {
    var tags = in.list(from -> Map.entry(from.bytes(), from.bytes()));
    if (tags.isEmpty()) return NONE;
    return new PackedTags(
        new Encoder(64)
            .list(tags, (to, tag) -> to.bytes(tag.getKey()).bytes(tag.getValue()))
            .toBytes());
  }

  Bytes encoded() {
    return encoded;
  }

  @Override
  protected SortedMap<String, String> delegate() {
    var tags = new TreeMap<String, String>();
    new Decoder(encoded)
        .list(from -> Map.entry(from.text(), from.text()))
        .forEach(tag -> tags.put(tag.getKey(), tag.getValue()));
    return Collections.unmodifiableSortedMap(tags);
  }
}
