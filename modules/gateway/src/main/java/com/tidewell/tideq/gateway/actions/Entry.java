package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.gateway.wire.Slice;
import com.tidewell.tideq.gateway.wire.SqsException;
import org.jspecify.annotations.Nullable;

/** One message or receipt of a request, whether it came alone or in a batch. It is reused. */
abstract sealed class Entry permits SendEntry, ReceiptEntry {
  /** Empty outside a batch. */
  final Slice id = new Slice();

  /** What is wrong with its parameters. */
  @Nullable SqsException unreadable;

  /** What has become of it under the current route. */
  @Nullable SqsException failure;

  /** Where it goes under the current route. */
  int part;

  /** What it adds to the size of its batch. */
  int sizeBytes;

  /** Lets go of its request. */
  void clear() {
    id.clear();
    unreadable = null;
    failure = null;
    sizeBytes = 0;
  }
}
