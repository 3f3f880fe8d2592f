package com.tidewell.tideq.queue.call;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Quota;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.state.SavedPage;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The deletes that a shard began while a backup's cut was about to be taken. The cut has their
 * leases instead, since it may lack a send that their workers made just before. It belongs to the
 * shard's loop.
 */
public final class LastDeletes {
  private static final long BYTES_BESIDE_LEASE = 240;

  private record Undo(long space, long sequence, long revision, long claim, Bytes lease) {}

  private final BooleanSupplier isNoting;
  private final Quota memory;
  private final Runnable overflow;
  private final ListMultimap<Bytes, Undo> byRow =
      MultimapBuilder.treeKeys().arrayListValues(1).build();
  private final LongSet subjects = new LongOpenHashSet();
  private long heldBytes;

  /** The task runs if that memory is spent, and must end the noting. */
  public LastDeletes(BooleanSupplier isNoting, Quota memory, Runnable overflow) {
    this.isNoting = isNoting;
    this.memory = memory;
    this.overflow = overflow;
  }

  /** Call it with the lease that is about to be deleted. */
  public void note(long subject, long sequence, MessageRecord lease) {
    if (!isNoting.getAsBoolean()) return;
    long space = Spaces.messages(subject);
    var undo = new Undo(space, sequence, lease.revision(), lease.claim(), lease.toBytes());
    byRow.put(SavedPage.rowOf(space, sequence), undo);
    subjects.add(subject);
    charge(BYTES_BESIDE_LEASE + undo.lease.length());
    if (memory.isSpent()) overflow.run();
  }

  /** Whether the cut may need bodies that the queue has as finished. */
  public boolean spares(long subject) {
    return subjects.contains(subject);
  }

  public boolean isEmpty() {
    return byRow.isEmpty();
  }

  /** A purge that the cut lists has closed those messages, and must not seem to have taken them. */
  public void forgetThrough(long subject, long lastSequence) {
    if (!subjects.contains(subject)) return;
    long space = Spaces.messages(subject);
    byRow.values().removeIf(undo -> undo.space == space && undo.sequence <= lastSequence);
  }

  /** Gives the next of the frozen rows in which a delete has to be undone, and forgets those. */
  public void undoNext(Function<Bytes, @Nullable Bytes> frozen, BiConsumer<Bytes, Bytes> altered) {
    var key = byRow.keySet().iterator().next();
    var undos = byRow.removeAll(key);
    var row = frozen.apply(key);
    if (row == null) return;
    var page = new SavedPage(undos.getFirst().space, undos.getFirst().sequence, row);
    if (undoIn(page, undos)) altered.accept(key, page.toRow());
  }

  public void clear() {
    byRow.clear();
    subjects.clear();
    charge(-heldBytes);
  }

  /** Some came too late for the cut, or lost a race. */
  private static boolean undoIn(SavedPage page, List<Undo> undos) {
    boolean isAltered = false;
    var stored = new Decoder();
    var record = new MessageRecord();
    for (var undo : undos.reversed()) {
      long revision = page.read(undo.sequence, stored);
      if (revision == 0 || !record.decode(revision, stored).isFinished()) continue;
      if (record.claim() != undo.claim) continue;
      page.replace(undo.sequence, undo.revision, undo.lease);
      isAltered = true;
    }
    return isAltered;
  }

  private void charge(long bytes) {
    heldBytes += bytes;
    memory.take(bytes);
  }
}
