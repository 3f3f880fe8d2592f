package com.tidewell.tideq.storage;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.disk.PageChange;
import com.tidewell.tideq.base.disk.PageView;
import com.tidewell.tideq.storage.Changes.Change;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Any number of batches as one, which can be read on top of the pages before them. Immutable. */
final class PageLayer implements Encodable {
  static final PageLayer EMPTY = new PageLayer(new TreeMap<>(), ImmutableRangeSet.of());

  /** What a change takes on the heap beside its bytes. */
  private static final int CHANGE_OVERHEAD_BYTES = 128;

  /** They come after the clearing. */
  private final NavigableMap<Bytes, Change> changes;

  private final ImmutableRangeSet<Bytes> cleared;

  private PageLayer(NavigableMap<Bytes, Change> changes, ImmutableRangeSet<Bytes> cleared) {
    this.changes = changes;
    this.cleared = cleared;
  }

  /** This one and then the batch, or null if that would take more of the heap. */
  @Nullable PageLayer with(Iterable<PageChange> batch, long maxBytes) {
    var draft = new Draft(this, maxBytes);
    for (var change : batch) {
      switch (change) {
        case PageChange.Put(var key, var value) -> draft.put(key, value);
        case PageChange.Delete(var key) -> draft.put(key, null);
        case PageChange.DeleteRange(var from, var to) -> draft.clear(from, to);
        case PageChange.Many(var writeTo) ->
            writeTo.accept(
                (key, value) -> draft.put(key.rest(), value == null ? null : value.rest()));
      }
    }
    return draft.leftBytes < 0 ? null : draft.toLayer();
  }

  Iterable<PageChange> toBatch() {
    return Iterables.concat(
        Iterables.transform(
            cleared.asRanges(),
            range -> new PageChange.DeleteRange(range.lowerEndpoint(), range.upperEndpoint())),
        Iterables.transform(changes.values(), PageLayer::toPageChange));
  }

  /** Closing it closes what lies below. */
  PageView over(PageView below) {
    return new View(below);
  }

  @Override
  public void encode(Encoder out) {
    out.number(cleared.asRanges().size());
    for (var range : cleared.asRanges())
      out.bytes(range.lowerEndpoint()).bytes(range.upperEndpoint());
    out.number(changes.size());
    for (var change : changes.values()) {
      out.bytes(change.key()).bool(change.value() != null);
      if (change.value() != null) out.bytes(change.value());
    }
  }

  static PageLayer decode(Decoder in) {
    var draft = new Draft(EMPTY, Long.MAX_VALUE);
    for (long left = in.number(); left > 0; left--) draft.clear(in.bytes(), in.bytes());
    for (long left = in.number(); left > 0; left--)
      draft.put(in.bytes(), in.bool() ? in.bytes() : null);
    return draft.toLayer();
  }

  private static PageChange toPageChange(Change change) {
    var value = change.value();
    return value == null
        ? new PageChange.Delete(change.key())
        : new PageChange.Put(change.key(), value);
  }

  private static final class Draft {
    private final NavigableMap<Bytes, Change> changes;
    private final RangeSet<Bytes> cleared;

    /** Once it is negative, nothing more is taken. */
    private long leftBytes;

    Draft(PageLayer from, long maxBytes) {
      changes = new TreeMap<>(from.changes);
      cleared = TreeRangeSet.create(from.cleared);
      leftBytes = maxBytes - changes.values().stream().mapToLong(Draft::weigh).sum();
    }

    void put(Bytes key, @Nullable Bytes value) {
      if (leftBytes < 0) return;
      var change = new Change(copy(key), value == null ? null : copy(value));
      var former = changes.put(change.key(), change);
      leftBytes += (former == null ? 0 : weigh(former)) - weigh(change);
    }

    void clear(Bytes from, Bytes to) {
      if (leftBytes < 0) return;
      var gone = changes.subMap(from, to);
      leftBytes += gone.values().stream().mapToLong(Draft::weigh).sum();
      gone.clear();
      cleared.add(Range.closedOpen(copy(from), copy(to)));
    }

    PageLayer toLayer() {
      return new PageLayer(changes, ImmutableRangeSet.copyOf(cleared));
    }

    private static long weigh(Change change) {
      var value = change.value();
      return CHANGE_OVERHEAD_BYTES + change.key().length() + (value == null ? 0L : value.length());
    }

    private static Bytes copy(Bytes borrowed) {
      return Bytes.wrap(borrowed.toArray());
    }
  }

  private final class View implements PageView {
    private final PageView below;

    View(PageView below) {
      this.below = below;
    }

    @Override
    public @Nullable Bytes get(Bytes key) {
      var change = changes.get(key);
      if (change != null) return change.value();
      return cleared.contains(key) ? null : below.get(key);
    }

    @Override
    public void scan(Bytes from, Bytes to, BiPredicate<Bytes, Bytes> visitor) {
      var merge = new Overlay.Merge(changes.subMap(from, to).values().iterator(), visitor);
      var kept = TreeRangeSet.create(List.of(Range.closedOpen(from, to)));
      kept.removeAll(cleared);
      for (var range : kept.asRanges())
        below.scan(range.lowerEndpoint(), range.upperEndpoint(), merge::visitStored);
      merge.visitChangesUpTo(to);
    }

    @Override
    public void close() {
      below.close();
    }
  }
}
