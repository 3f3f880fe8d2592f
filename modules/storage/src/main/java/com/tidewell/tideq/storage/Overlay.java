package com.tidewell.tideq.storage;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.disk.PageChange;
import com.tidewell.tideq.base.disk.PageView;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** One group's changes to its pages, as they look on top of what lies below. Keys are whole. */
final class Overlay implements PageView {
  private final int group;
  private final BitSet clearedTables = new BitSet();

  /** An empty value stands for a deleted page. */
  private final SortedMap<Bytes, Optional<Bytes>> changes;

  private PageView below;

  Overlay(int group, PageView below) {
    this(group, below, new TreeMap<>());
  }

  private Overlay(int group, PageView below, SortedMap<Bytes, Optional<Bytes>> changes) {
    this.group = group;
    this.below = below;
    this.changes = changes;
  }

  /** Later changes to this overlay do not show in the copy. */
  Overlay copyOnto(PageView newBelow) {
    var copy = new Overlay(group, newBelow, new TreeMap<>(changes));
    copy.clearedTables.or(clearedTables);
    return copy;
  }

  /** What lies below must read the same as before. */
  void moveOnto(PageView newBelow) {
    below = newBelow;
  }

  void put(Bytes key, @Nullable Bytes value) {
    changes.put(key, Optional.ofNullable(value));
  }

  void clear(int fromTable, int toTable) {
    clearedTables.set(fromTable, toTable);
    changes.subMap(Keys.table(group, fromTable), Keys.table(group, toTable)).clear();
  }

  boolean isEmpty() {
    return changes.isEmpty() && clearedTables.isEmpty();
  }

  void addTo(List<PageChange> batch) {
    for (int from = clearedTables.nextSetBit(0); from >= 0; ) {
      int to = clearedTables.nextClearBit(from);
      batch.add(new PageChange.DeleteRange(Keys.table(group, from), Keys.table(group, to)));
      from = clearedTables.nextSetBit(to);
    }
    changes.forEach((key, value) ->
        batch.add(
            value.isPresent() ? new PageChange.Put(key, value.get()) : new PageChange.Delete(key)));
  }

  @Override
  public @Nullable Bytes get(Bytes key) {
    if (changes.containsKey(key)) return changes.get(key).orElse(null);
    return isCleared(key) ? null : below.get(key);
  }

  /** The range must lie within one table. */
  @Override
  public void scan(Bytes from, Bytes to, BiPredicate<Bytes, Bytes> visitor) {
    var merge = new Merge(changes.subMap(from, to), visitor);
    if (!isCleared(from)) below.scan(from, to, merge::visitStored);
    merge.visitChangesUpTo(to);
  }

  @Override
  public void close() {
    below.close();
  }

  private boolean isCleared(Bytes key) {
    return clearedTables.get(Keys.tableOf(key));
  }

  /** Weaves the changes into the stored pages as those go by. */
  private static final class Merge {
    private final PeekingIterator<Map.Entry<Bytes, Optional<Bytes>>> changes;
    private final BiPredicate<Bytes, Bytes> visitor;
    private boolean goOn = true;

    Merge(SortedMap<Bytes, Optional<Bytes>> changes, BiPredicate<Bytes, Bytes> visitor) {
      this.changes = Iterators.peekingIterator(changes.entrySet().iterator());
      this.visitor = visitor;
    }

    boolean visitStored(Bytes key, Bytes value) {
      visitChangesUpTo(key);
      boolean changed = changes.hasNext() && changes.peek().getKey().equals(key);
      if (goOn && !changed) goOn = visitor.test(key, value);
      return goOn;
    }

    void visitChangesUpTo(Bytes limit) {
      while (goOn && changes.hasNext() && changes.peek().getKey().compareTo(limit) < 0) {
        var change = changes.next();
        var value = change.getValue();
        if (value.isPresent()) goOn = visitor.test(change.getKey(), value.get());
      }
    }
  }
}
