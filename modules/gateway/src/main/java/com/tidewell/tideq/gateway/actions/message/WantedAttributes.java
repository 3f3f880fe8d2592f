package com.tidewell.tideq.gateway.actions.message;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Slice;

/** Those of a message's attributes that a caller has asked for. It needs no request to stay. */
final class WantedAttributes {
  private static final String ALL = "All";
  private static final int ALL_SYSTEM = -1;

  /** Names and patterns, each as a text. */
  private final Encoder names;

  private boolean allNames;

  /** A bit for each {@link SystemAttribute}. */
  private int system;

  WantedAttributes(ArrayPool arrays) {
    names = new Encoder(arrays);
  }

  @CanIgnoreReturnValue
  WantedAttributes all() {
    system = ALL_SYSTEM;
    allNames = true;
    return this;
  }

  void read(Params params, Workspace workspace) {
    readSystem(params, "AttributeNames", workspace);
    readSystem(params, "MessageSystemAttributeNames", workspace);
    String list = "MessageAttributeNames";
    params.checkSize(list);
    for (var item = params.list(list, workspace.item); item.next(); ) {
      var name = item.asText(list, workspace.text);
      if (name.is(ALL) || name.is("*")) allNames = true;
      else names.value(name);
    }
  }

  long prefetch() {
    return (long) system + names.size();
  }

  boolean hasSystem() {
    return system != 0;
  }

  boolean has(SystemAttribute attribute) {
    return (system & attribute.bit()) != 0;
  }

  /** The last two are for its use. */
  boolean has(Slice name, Decoder in, Slice wanted) {
    if (allNames) return true;
    for (in.borrow(names); in.remaining() > 0; ) {
      int stem = wanted.read(in).length() - 2;
      if (wanted.hasAt(stem, ".*") ? name.startsWith(wanted, stem) : name.is(wanted)) return true;
    }
    return false;
  }

  void clear() {
    names.release();
    allNames = false;
    system = 0;
  }

  private void readSystem(Params params, String list, Workspace workspace) {
    for (var item = params.list(list, workspace.item); item.next(); ) {
      var name = item.asText(list, workspace.text);
      system |= name.is(ALL) ? ALL_SYSTEM : SystemAttribute.bitOf(name);
    }
  }
}
