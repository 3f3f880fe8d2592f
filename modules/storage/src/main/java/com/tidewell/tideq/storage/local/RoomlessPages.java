package com.tidewell.tideq.storage.local;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.disk.NoSpaceException;
import com.tidewell.tideq.base.disk.PageChange;
import com.tidewell.tideq.base.disk.PageDatabase;
import com.tidewell.tideq.base.disk.PageView;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A database that a start found on a full device. RocksDB makes new files to open one for writing,
 * so it is only read until a write finds room for those. Until then each throws {@link
 * NoSpaceException}, as on a device that fills later.
 */
final class RoomlessPages implements PageDatabase {
  private final Supplier<PageDatabase> openToWrite;
  private final ReadWriteLock reopening = new ReentrantReadWriteLock();
  private final Set<EarlyView> earlyViews = ConcurrentHashMap.newKeySet();
  private volatile PageDatabase current;
  private volatile boolean isWritable;

  RoomlessPages(PageDatabase readOnly, Supplier<PageDatabase> openToWrite) {
    current = readOnly;
    this.openToWrite = openToWrite;
  }

  @Override
  public @Nullable Bytes get(Bytes key) {
    return this.<@Nullable Bytes>read(() -> current.get(key));
  }

  @Override
  public void scan(Bytes from, Bytes to, BiPredicate<Bytes, Bytes> visitor) {
    scan(() -> current, from, to, visitor);
  }

  @Override
  public void write(Iterable<PageChange> batch) {
    writable().write(batch);
  }

  @Override
  public void flush() {
    writable().flush();
  }

  @Override
  public PageView snapshot() {
    return read(() -> isWritable ? current.snapshot() : new EarlyView());
  }

  @Override
  public long sizeBytes() {
    return read(() -> current.sizeBytes());
  }

  @Override
  public void close() {
    current.close();
  }

  /** No read may be under way, since the writer soon deletes files that the reader knows. */
  private PageDatabase writable() {
    if (isWritable) return current;
    reopening.writeLock().lock();
    try {
      if (isWritable) return current;
      var reopened = openToWrite.get();
      for (var early : earlyViews) early.view = reopened.snapshot();
      current.close();
      current = reopened;
      isWritable = true;
      return reopened;
    } finally {
      reopening.writeLock().unlock();
    }
  }

  private void scan(
      Supplier<PageView> view, Bytes from, Bytes to, BiPredicate<Bytes, Bytes> visitor) {
    var _ =
        read(() -> {
          view.get().scan(from, to, visitor);
          return this;
        });
  }

  private <T extends @Nullable Object> T read(Supplier<T> call) {
    reopening.readLock().lock();
    try {
      return call.get();
    } finally {
      reopening.readLock().unlock();
    }
  }

  /** Nothing changes before the first write, so it needs a snapshot only from then on. */
  private final class EarlyView implements PageView {
    private PageView view = current;

    EarlyView() {
      earlyViews.add(this);
    }

    @Override
    public @Nullable Bytes get(Bytes key) {
      return RoomlessPages.this.<@Nullable Bytes>read(() -> view.get(key));
    }

    @Override
    public void scan(Bytes from, Bytes to, BiPredicate<Bytes, Bytes> visitor) {
      RoomlessPages.this.scan(() -> view, from, to, visitor);
    }

    @Override
    public void close() {
      var _ =
          read(() -> {
            if (earlyViews.remove(this) && isWritable) view.close();
            return this;
          });
    }
  }
}
