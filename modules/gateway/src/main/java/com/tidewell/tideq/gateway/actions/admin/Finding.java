package com.tidewell.tideq.gateway.actions.admin;

import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.stream.Stream;

/** Puts one problem or warning into words. */
final class Finding {
  static final int NAMES_SHOWN = 8;

  private Finding() {}

  /** Nothing if it concerns none. */
  static Stream<String> about(String what, String noun, List<?> names, String remedy) {
    if (names.isEmpty()) return Stream.empty();
    int unnamed = names.size() - NAMES_SHOWN;
    return Stream.of(
        "%s: %s %s%s. %s"
            .formatted(
                what,
                names.size() == 1 ? noun : noun + "s",
                Joiner.on(", ").join(Iterables.limit(names, NAMES_SHOWN)),
                unnamed > 0 ? ", and " + unnamed + " more" : "",
                remedy));
  }
}
