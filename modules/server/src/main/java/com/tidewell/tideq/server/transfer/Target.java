package com.tidewell.tideq.server.transfer;

import java.io.IOException;
import java.util.List;

/** Where messages go. Any number of threads may use it. */
interface Target {
  /**
   * Stores, in order, those that the {@link Progress} does not show as stored, and notes each there
   * once it is durable. It throws if it has not stored all.
   */
  void store(List<Parcel> parcels) throws IOException;
}
