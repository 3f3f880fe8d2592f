package com.tidewell.tideq.simkit;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.disk.CorruptPagesException;
import com.tidewell.tideq.base.disk.PageChange;
import com.tidewell.tideq.base.disk.PageDatabase;
import com.tidewell.tideq.base.disk.PageView;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A page database in memory. When its process dies, some of the unflushed batches are lost. */
final class SimPages {
  private final TreeMap<Bytes, Bytes> flushed = new TreeMap<>();
  private final List<List<PageChange>> unflushed = new ArrayList<>();
  private boolean corrupt;
  private boolean knownCorrupt;
  private @Nullable Bytes corruptKey;

  static SimPages decode(Decoder in) {
    var pages = new SimPages();
    for (long left = in.number(); left > 0; left--) pages.flushed.put(in.bytes(), in.bytes());
    return pages;
  }

  /** The hook runs before each step that changes the disk. */
  PageDatabase open(Runnable beforeChange) {
    if (knownCorrupt) throw new CorruptPagesException("simulated damage", null);
    return new Open(beforeChange);
  }

  void crash(RandomGenerator random) {
    unflushed.subList(0, random.nextInt(unflushed.size() + 1)).forEach(b -> apply(b, flushed));
    unflushed.clear();
  }

  void corrupt(boolean noticedAtOpen) {
    corrupt = true;
    knownCorrupt |= noticedAtOpen;
  }

  void corrupt(Bytes key) {
    corruptKey = key;
  }

  SimPages copy() {
    var copy = new SimPages();
    copy.flushed.putAll(flushed);
    copy.corrupt = corrupt;
    copy.knownCorrupt = knownCorrupt;
    copy.corruptKey = corruptKey;
    return copy;
  }

  private static void addCopy(PageChange change, List<PageChange> batch) {
    if (change instanceof PageChange.Many(var writeTo)) {
      writeTo.accept((key, value) ->
          batch.add(
              value == null
                  ? new PageChange.Delete(key.rest())
                  : new PageChange.Put(key.rest(), value.rest())));
    } else {
      batch.add(change);
    }
  }

  private static void apply(List<PageChange> batch, SortedMap<Bytes, Bytes> pages) {
    for (var change : batch) {
      switch (change) {
        case PageChange.Put(var key, var value) -> pages.put(key, Bytes.wrap(value.toArray()));
        case PageChange.Delete(var key) -> pages.remove(key);
        case PageChange.DeleteRange(var from, var to) -> pages.subMap(from, to).clear();
        case PageChange.Many _ -> throw new IllegalArgumentException("borrowed changes were kept");
      }
    }
  }

  private static class View implements PageView {
    final TreeMap<Bytes, Bytes> pages;

    View(SortedMap<Bytes, Bytes> source) {
      pages = new TreeMap<>(source);
    }

    @Override
    public @Nullable Bytes get(Bytes key) {
      return pages.get(key);
    }

    @Override
    public void scan(Bytes from, Bytes to, BiPredicate<Bytes, Bytes> visitor) {
      for (var page : pages.subMap(from, to).entrySet()) {
        if (!visitor.test(page.getKey(), page.getValue())) return;
      }
    }

    @Override
    public void close() {
      pages.clear();
    }
  }

  private final class Open extends View implements PageDatabase {
    private final Runnable beforeChange;
    private long sizeBytes = measure();

    Open(Runnable beforeChange) {
      super(flushed);
      this.beforeChange = beforeChange;
    }

    @Override
    public void scan(Bytes from, Bytes to, BiPredicate<Bytes, Bytes> visitor) {
      super.scan(
          from,
          to,
          (key, value) -> {
            if (!key.equals(corruptKey)) return visitor.test(key, value);
            knownCorrupt = true;
            throw new CorruptPagesException("simulated damage", null);
          });
    }

    @Override
    public void write(Iterable<PageChange> changes) {
      beforeChange.run();
      var batch = new ArrayList<PageChange>();
      changes.forEach(change -> addCopy(change, batch));
      apply(batch, pages);
      unflushed.add(batch);
    }

    @Override
    public void flush() {
      beforeChange.run();
      knownCorrupt = corrupt;
      if (corrupt) throw new CorruptPagesException("simulated damage", null);
      unflushed.forEach(batch -> apply(batch, flushed));
      unflushed.clear();
      sizeBytes = measure();
    }

    @Override
    public PageView snapshot() {
      return new View(pages);
    }

    @Override
    public long sizeBytes() {
      return sizeBytes;
    }

    private long measure() {
      return flushed.values().stream().mapToLong(Bytes::length).sum();
    }
  }
}
