package com.tidewell.tideq.server.transfer;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Where messages go. Any number of threads may use it. */
interface Target {
  /**
   * Stores them in order, and reports each once it is durable. It throws if it has not reported
   * all.
   */
  void store(List<Parcel> parcels, Consumer<Parcel> stored) throws IOException;
}
