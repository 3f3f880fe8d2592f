package com.tidewell.tideq.raft;

import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.Pages;

/**
 * The two tables that take turns at holding the replicated pages. A snapshot is gathered in the
 * spare one, so installing it is a flip, which the next checkpoint makes durable all at once.
 */
final class Tables {
  private static final int FIRST = 1;
  private static final int SECOND = 2;

  private final GroupStorage storage;
  private boolean flipped;

  Tables(GroupStorage storage) {
    this.storage = storage;
  }

  Pages live() {
    return storage.pages(flipped ? SECOND : FIRST);
  }

  Pages spare() {
    return storage.pages(flipped ? FIRST : SECOND);
  }

  boolean isFlipped() {
    return flipped;
  }

  void flip() {
    flipped = !flipped;
  }
}
