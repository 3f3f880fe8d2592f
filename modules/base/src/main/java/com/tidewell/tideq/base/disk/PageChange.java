package com.tidewell.tideq.base.disk;

import com.tidewell.tideq.base.Bytes;

/** One step of a batch for a {@link PageDatabase}. */
public sealed interface PageChange {
  record Put(Bytes key, Bytes value) implements PageChange {}

  record Delete(Bytes key) implements PageChange {}

  /** Removes the keys from {@code from} up to but not including {@code to}. */
  record DeleteRange(Bytes from, Bytes to) implements PageChange {}
}
