package com.tidewell.tideq.raft.snapshot;

import com.google.common.collect.ImmutableSortedSet;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Quota;
import com.tidewell.tideq.storage.Pages;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the replicated pages that have been written between marks. It notes nothing before
 * the first mark, and forgets all when its part of the node's memory is spent.
 */
final class ChangedKeys {
  /** A key's slice, its array's head, its entry in a set, and its place in a sorted copy. */
  private static final long BYTES_BESIDE_KEY = 88;

  private static final int MOST_SPANS = 64;

  /** What was written after the pages showed that entry, and before the next mark. */
  private record Span(long afterIndex, Set<Bytes> keys) {}

  private final ArrayDeque<Span> spans = new ArrayDeque<>();
  final Quota memory;
  private long heldBytes;

  ChangedKeys(Quota memory) {
    this.memory = memory;
  }

  /** The pages show just the entries up to that one. */
  void mark(long index) {
    if (!spans.isEmpty() && spans.getLast().afterIndex == index) return;
    if (spans.size() == MOST_SPANS) dropFirst();
    spans.add(new Span(index, new HashSet<>()));
  }

  void forget() {
    spans.clear();
    charge(-heldBytes);
  }

  private void dropFirst() {
    charge(-spans.removeFirst().keys.stream().mapToLong(ChangedKeys::bytesOf).sum());
  }

  private void charge(long bytes) {
    heldBytes += bytes;
    memory.take(bytes);
  }

  private static long bytesOf(Bytes key) {
    return BYTES_BESIDE_KEY + key.length();
  }

  /** Null unless both are marks that it remembers. It forgets the earlier ones. */
  @Nullable SortedSet<Bytes> between(long fromIndex, long toIndex) {
    while (!spans.isEmpty() && spans.getFirst().afterIndex < fromIndex) dropFirst();
    if (spans.isEmpty() || spans.getFirst().afterIndex != fromIndex) return null;
    var keys = ImmutableSortedSet.<Bytes>naturalOrder();
    for (var span : spans) {
      if (span.afterIndex == toIndex) return keys.build();
      keys.addAll(span.keys);
    }
    return null;
  }

  Pages watch(Pages table) {
    return new Watched(table);
  }

  void note(Bytes key) {
    if (!spans.isEmpty()) add(Bytes.wrap(key.toArray()));
  }

  private void note(Encoder key) {
    if (!spans.isEmpty()) add(new Decoder().borrow(key).rest());
  }

  private void add(Bytes key) {
    if (!spans.getLast().keys.add(key)) return;
    charge(bytesOf(key));
    if (memory.isSpent()) forget();
  }

  private final class Watched implements Pages {
    private final Pages table;

    Watched(Pages table) {
      this.table = table;
    }

    @Override
    public void put(Bytes key, Bytes value) {
      note(key);
      table.put(key, value);
    }

    @Override
    public void put(Encoder key, Decoder value) {
      note(key);
      table.put(key, value);
    }

    @Override
    public void put(Encoder key, Encoder value) {
      note(key);
      table.put(key, value);
    }

    @Override
    public void delete(Bytes key) {
      note(key);
      table.delete(key);
    }

    @Override
    public void delete(Encoder key) {
      note(key);
      table.delete(key);
    }

    @Override
    public void clear() {
      forget();
      table.clear();
    }

    @Override
    public void preload(Bytes key) {
      table.preload(key);
    }

    @Override
    public Frozen freeze() {
      return table.freeze();
    }

    @Override
    public @Nullable Bytes get(Bytes key) {
      return table.get(key);
    }

    @Override
    public void scan(Bytes from, Bytes to, Visitor visitor) {
      table.scan(from, to, visitor);
    }

    @Override
    public void scanFrom(Bytes from, Visitor visitor) {
      table.scanFrom(from, visitor);
    }
  }
}
