package com.tidewell.tideq.raft.snapshot;

import com.tidewell.tideq.base.Quota;
import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.Pages;

/**
 * The two tables that take turns at holding the replicated pages. A snapshot is gathered in the
 * spare one, so installing it is a flip, which the next checkpoint makes durable all at once.
 */
public final class Tables {
  private static final int FIRST = 1;
  private static final int SECOND = 2;

  final ChangedKeys changed;
  private final Pages first;
  private final Pages second;
  private boolean flipped;

  public Tables(GroupStorage storage, Quota forChangedKeys) {
    changed = new ChangedKeys(forChangedKeys);
    first = changed.watch(storage.pages(FIRST));
    second = changed.watch(storage.pages(SECOND));
  }

  public Pages live() {
    return flipped ? second : first;
  }

  public Pages spare() {
    return flipped ? first : second;
  }

  boolean isFlipped() {
    return flipped;
  }

  public void flip() {
    flipped = !flipped;
    changed.forget();
  }
}
