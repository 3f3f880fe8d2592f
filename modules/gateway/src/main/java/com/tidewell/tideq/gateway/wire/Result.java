package com.tidewell.tideq.gateway.wire;

/** The members of a successful answer, or of a structure within it. */
@FunctionalInterface
public interface Result {
  Result NONE = _ -> {};

  void write(Output out);

  /** Whether the action has no result at all, which in XML differs from an empty one. */
  default boolean isNone() {
    return equals(NONE);
  }
}
