package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.GroupStorage.Haste;
import com.tidewell.tideq.storage.LentRecords;
import com.tidewell.tideq.storage.Location;
import com.tidewell.tideq.storage.LogRecord;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Copies the surviving bodies out of some segments, by subject and then by sequence. */
final class Evacuation {
  private record Survivor(long subject, long sequence, Location location) {}

  /** What is read and written at a time is bounded by these, and by {@code batchBytes}. */
  private static final int PAGES_AT_A_TIME = 256;

  private static final int BODIES_AT_A_TIME = 8 * BacklogCursor.MAX_BATCH_BODIES;
  private static final long PAUSE_MILLIS = 10;

  private final StreamContext context;
  private final BodyReader reader;
  private final LongSet segments;
  private final Iterator<Long> unlisted;
  private final Haste haste;
  private final BooleanSupplier isCalledOff;
  private final Runnable done;
  private final TreeSet<PageId> pages = new TreeSet<>();
  private final ArrayDeque<Survivor> survivors = new ArrayDeque<>();
  private final List<BodyRef> damaged = new ArrayList<>();
  private long survivorBytes;
  private int pagesSeen;
  private long copiedBytes;
  private boolean hasCopiedToLog;

  private Evacuation(
      StreamContext context,
      BodyReader reader,
      List<Long> segments,
      Haste haste,
      BooleanSupplier isCalledOff,
      Runnable done) {
    this.context = context;
    this.reader = reader;
    this.segments = new LongOpenHashSet(segments);
    this.haste = haste;
    this.isCalledOff = isCalledOff;
    this.done = done;
    unlisted = segments.iterator();
  }

  static GroupStorage.Evacuator evacuator(StreamContext context, BodyReader reader) {
    return (segments, haste, isCalledOff, done) ->
        new Evacuation(context, reader, segments, haste, isCalledOff, done).step();
  }

  private void step() {
    boolean isThrough = survivors.isEmpty() && pages.isEmpty() && !unlisted.hasNext();
    if (isThrough || context.isClosed() || isCalledOff.getAsBoolean()) {
      done.run();
    } else if (context.storage().isBackedUp()) {
      context.loop().schedule(PAUSE_MILLIS, this::step);
    } else if (unlisted.hasNext()) {
      context.bodies().addPagesIn(unlisted.next(), pages);
      inTurn(this::step);
    } else if (wantsMore()) {
      do findSurvivors();
      while (haste == Haste.URGENT && wantsMore());
      inTurn(this::step);
    } else {
      var batches = takeBatches();
      // All are read before any is written, so that they lie together and in order.
      Gather.<List<Survivor>, LentRecords>all(
          batches,
          (batch, read) ->
              context.storage().borrow(batch.stream().map(Survivor::location).toList(), read),
          lent -> copy(batches, lent));
    }
  }

  private void inTurn(Runnable task) {
    if (haste == Haste.URGENT) context.loop().execute(task);
    else context.loop().inBackground(task);
  }

  private boolean wantsMore() {
    return !pages.isEmpty()
        && pagesSeen < PAGES_AT_A_TIME
        && survivors.size() < BODIES_AT_A_TIME
        && survivorBytes < context.settings().batchBytes();
  }

  private void findSurvivors() {
    long segmentBytes = context.storage().segmentBytes();
    int most = survivors.size() + BacklogCursor.MAX_BATCH_BODIES;
    for (; wantsMore() && survivors.size() < most; pagesSeen++) {
      var page = context.bodies().page(pages.removeFirst());
      for (long rest = page.filled(); rest != 0; rest &= rest - 1) {
        int slot = SlotPage.firstOf(rest);
        if (!segments.contains(page.address(slot) / segmentBytes)) continue;
        survivors.add(new Survivor(page.subject, page.id().sequenceOf(slot), page.location(slot)));
        survivorBytes += page.length(slot);
      }
    }
  }

  /** Each is read by a thread of its own. */
  private List<List<Survivor>> takeBatches() {
    var settings = context.settings();
    var batches = new ArrayList<List<Survivor>>();
    pagesSeen = 0;
    copiedBytes = 0;
    while (!survivors.isEmpty() && copiedBytes < settings.batchBytes()) {
      var batch = new ArrayList<Survivor>();
      long endBytes = Math.min(copiedBytes + settings.requestBytes(), settings.batchBytes());
      while (!survivors.isEmpty()
          && copiedBytes < endBytes
          && batch.size() < BacklogCursor.MAX_BATCH_BODIES) {
        batch.add(survivors.removeFirst());
        copiedBytes += batch.getLast().location.length();
      }
      batches.add(batch);
    }
    survivorBytes -= copiedBytes;
    return batches;
  }

  private void copy(List<List<Survivor>> batches, List<LentRecords> lent) {
    var copied = new Gather<Boolean>(batches.size(), _ -> repairDamaged());
    for (int i = 0; i < batches.size(); i++) {
      var batch = batches.get(i);
      var read = lent.get(i);
      var slot = copied.slot(i);
      inTurn(() -> {
        if (context.isClosed()) slot.accept(false);
        else copy(batch, read.records(), () -> slot.accept(true));
        read.giveBack().run();
      });
    }
  }

  private void copy(List<Survivor> batch, List<@Nullable LogRecord> records, Runnable placed) {
    var sound = new ArrayList<Survivor>(batch.size());
    var bodies = new ArrayList<Bytes>(batch.size());
    for (int i = 0; i < batch.size(); i++) {
      var body = isInPlace(batch.get(i)) ? bodyOf(batch.get(i), records.get(i)) : null;
      if (body == null) continue;
      sound.add(batch.get(i));
      bodies.add(body);
    }
    context
        .storage()
        .copy(
            bodies,
            places -> {
              for (int i = 0; i < places.size(); i++) {
                var survivor = sound.get(i);
                if (isInPlace(survivor))
                  context.bodies().place(survivor.subject, survivor.sequence, places.get(i));
              }
              hasCopiedToLog |= !places.isEmpty() && !places.getFirst().isCold();
              placed.run();
            });
  }

  /** It may be released or repaired while it is being read or written. */
  private boolean isInPlace(Survivor survivor) {
    return !context.isClosed()
        && survivor.location.equals(context.bodies().locate(survivor.subject, survivor.sequence));
  }

  /** Null if it is damaged or not wanted, which is then seen to. */
  private @Nullable Bytes bodyOf(Survivor survivor, @Nullable LogRecord record) {
    long subject = survivor.subject;
    long sequence = survivor.sequence;
    var ref = context.index().find(subject, sequence);
    if (ref != null) {
      var body = ref.takeFrom(record);
      if (body == null) damaged.add(ref);
      return body;
    }
    // Fetched for a snapshot that is not loaded yet, so the record is a bare copy.
    if (record != null && !context.index().isReleased(subject, sequence)) return record.body();
    context.bodies().drop(PageId.of(subject, sequence), 1L << PageId.slotOf(sequence));
    // That snapshot may have passed it as fetched already.
    if (context.isPreparingSnapshot() && !context.index().isReleased(subject, sequence))
      context.bodies().gaps().open(subject, sequence);
    return null;
  }

  /** A body that cannot be repaired now keeps its segment, for a later evacuation to try again. */
  private void repairDamaged() {
    var refs = List.copyOf(damaged);
    damaged.clear();
    hasCopiedToLog |= !refs.isEmpty();
    Gather.<BodyRef, @Nullable Bytes>all(refs, reader::repair, _ -> stepOnceSynced());
  }

  /** Copies to the log that ran ahead of the disk would back it up, and have sends refused. */
  private void stepOnceSynced() {
    if (context.isClosed()) step();
    else if (hasCopiedToLog) context.storage().whenSynced(this::rest);
    else rest();
  }

  private void rest() {
    hasCopiedToLog = false;
    long restMillis = haste == Haste.YIELDING ? context.replica().restAfterChore(copiedBytes) : 0;
    if (restMillis == 0) inTurn(this::step);
    else context.loop().schedule(restMillis, () -> inTurn(this::step));
  }
}
