package com.tidewell.tideq.storage;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.disk.PageView;
import com.tidewell.tideq.storage.Changes.Change;
import java.util.Iterator;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** One group's pages, as they look with some changes on top of what lies below. */
record Overlay(Changes changes, PageView below) implements PageView {
  @Override
  public @Nullable Bytes get(Bytes key) {
    var change = changes.find(key);
    if (change != null) return change.value();
    return changes.isCleared(Keys.tableOf(key)) ? null : below.get(key);
  }

  /** The range must lie within one table. */
  @Override
  public void scan(Bytes from, Bytes to, BiPredicate<Bytes, Bytes> visitor) {
    var merge = new Merge(changes.between(from, to), visitor);
    if (!changes.isCleared(Keys.tableOf(from))) below.scan(from, to, merge::visitStored);
    merge.visitChangesUpTo(to);
  }

  @Override
  public void close() {
    below.close();
  }

  /** Weaves the changes into the stored pages as those go by. */
  static final class Merge {
    private final PeekingIterator<Change> changes;
    private final BiPredicate<Bytes, Bytes> visitor;
    private boolean goOn = true;

    Merge(Iterator<Change> changes, BiPredicate<Bytes, Bytes> visitor) {
      this.changes = Iterators.peekingIterator(changes);
      this.visitor = visitor;
    }

    boolean visitStored(Bytes key, Bytes value) {
      visitChangesUpTo(key);
      boolean changed = changes.hasNext() && changes.peek().key().equals(key);
      if (goOn && !changed) goOn = visitor.test(key, value);
      return goOn;
    }

    void visitChangesUpTo(Bytes limit) {
      while (goOn && changes.hasNext() && changes.peek().key().compareTo(limit) < 0) {
        var change = changes.next();
        if (change.value() != null) goOn = visitor.test(change.key(), change.value());
      }
    }
  }
}
