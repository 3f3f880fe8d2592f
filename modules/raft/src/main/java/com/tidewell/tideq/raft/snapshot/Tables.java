package com.tidewell.tideq.raft.snapshot;

import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.Pages;

/**
 * The two tables that take turns at holding the replicated pages. A snapshot is gathered in the
 * spare one, so installing it is a flip, which the next checkpoint makes durable all at once.
 */
public final class Tables {
  private static final int FIRST = 1;
  private static final int SECOND = 2;

  private final GroupStorage storage;
  private boolean flipped;

  public Tables(GroupStorage storage) {
    this.storage = storage;
  }

  public Pages live() {
    return storage.pages(flipped ? SECOND : FIRST);
  }

  public Pages spare() {
    return storage.pages(flipped ? FIRST : SECOND);
  }

  boolean isFlipped() {
    return flipped;
  }

  public void flip() {
    flipped = !flipped;
  }
}
