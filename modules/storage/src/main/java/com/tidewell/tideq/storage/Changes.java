package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** One group's changes to its pages, sorted by their whole keys. */
interface Changes {
  /** A page's new value, or null if it is deleted. */
  record Change(Bytes key, @Nullable Bytes value) {}

  /** Null if the page has not been put or deleted. */
  @Nullable Change find(Bytes key);

  /** From {@code from} up to but not including {@code to}. */
  Iterator<Change> between(Bytes from, Bytes to);

  /** Whether the table was emptied before the changes that it has here. */
  boolean isCleared(int table);
}
