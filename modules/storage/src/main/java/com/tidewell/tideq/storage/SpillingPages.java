package com.tidewell.tideq.storage;

import com.google.common.collect.Iterables;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.base.disk.NoSpaceException;
import com.tidewell.tideq.base.disk.PageChange;
import com.tidewell.tideq.base.disk.PageDatabase;
import com.tidewell.tideq.base.disk.PageView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The page database, which can take checkpoints on a device with no room. The database itself makes
 * new files for each. While it cannot, all changes since its last flush are held on the heap, are
 * read on top of it, and are made durable in the {@link SpillFiles}.
 *
 * <p>Any thread may read. One at a time writes.
 */
final class SpillingPages implements PageDatabase {
  private final PageDatabase stored;
  private final SpillFiles files;
  private final long maxHeldBytes;

  /** All changes since the checkpoint {@link #base}, some of which the database may have too. */
  private volatile @Nullable PageLayer held;

  /** What only the database has, and has not flushed. Null if that can no longer be told. */
  private @Nullable List<Iterable<PageChange>> unflushed = new ArrayList<>();

  private long base;

  /** Changes nothing. */
  SpillingPages(PageDatabase stored, Disk disk, long maxHeldBytes) {
    this.stored = stored;
    this.maxHeldBytes = maxHeldBytes;
    files = new SpillFiles(disk);
    base = CheckpointHead.load(stored).number();
    held = files.load(base);
  }

  /** Call it before anything is built on what was found. */
  void syncFound() {
    if (held != null) files.syncLoaded();
  }

  void allocateFiles(long bytesEach) {
    files.allocate(bytesEach);
  }

  /** The batch must stay as it is until it is durable, or until {@link #forgetBatches}. */
  @Override
  public void write(Iterable<PageChange> batch) {
    if (held != null && hold(batch)) return;
    var whole = held == null ? batch : Iterables.concat(held.toBatch(), batch);
    try {
      stored.write(whole);
    } catch (NoSpaceException e) {
      if (held == null && hold(batch)) return;
      throw e;
    }
    if (unflushed != null) unflushed.add(whole);
    held = null;
  }

  /** If the database alone has any of them, nothing can be spilled until its next flush. */
  void forgetBatches() {
    if (unflushed != null && !unflushed.isEmpty()) unflushed = null;
  }

  @Override
  public void flush() {
    if (held != null) stored.write(held.toBatch());
    stored.flush();
    held = null;
    unflushed = new ArrayList<>();
    base = CheckpointHead.load(stored).number();
  }

  /** Does what {@link #flush} does, in room that the node owns. Returns whether it could. */
  boolean spill() {
    var head = CheckpointHead.load(this);
    if (!hold(List.of())) return false;
    files.save(base, head, Invariant.present(held, "the held changes"));
    return true;
  }

  @Override
  public @Nullable Bytes get(Bytes key) {
    return withHeld(held, stored).get(key);
  }

  @Override
  public void scan(Bytes from, Bytes to, BiPredicate<Bytes, Bytes> visitor) {
    withHeld(held, stored).scan(from, to, visitor);
  }

  /** The layer is taken first, since it is let go only once the database has it. */
  @Override
  public PageView snapshot() {
    var layer = held;
    return withHeld(layer, stored.snapshot());
  }

  @Override
  public long sizeBytes() {
    return stored.sizeBytes();
  }

  @Override
  public void close() {
    stored.close();
  }

  private boolean hold(Iterable<PageChange> batch) {
    if (unflushed == null) return false;
    var more =
        Objects.requireNonNullElse(held, PageLayer.EMPTY)
            .with(Iterables.concat(Iterables.concat(unflushed), batch), maxHeldBytes);
    if (more == null) return false;
    held = more;
    unflushed.clear();
    return true;
  }

  private static PageView withHeld(@Nullable PageLayer layer, PageView below) {
    return layer == null ? below : layer.over(below);
  }
}
