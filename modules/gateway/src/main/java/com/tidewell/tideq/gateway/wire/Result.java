package com.tidewell.tideq.gateway.wire;

/** The members of a successful answer, or of a structure within it. */
@FunctionalInterface
public interface Result {
  Result NONE = _ -> {};

  void write(Output out);
}
