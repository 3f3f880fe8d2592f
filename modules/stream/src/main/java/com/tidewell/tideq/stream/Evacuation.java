package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.Location;
import com.tidewell.tideq.storage.LogRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies one stretch of the log's surviving bodies to its end, by subject and then by sequence. */
final class Evacuation {
  private record Survivor(long subject, long sequence, Location location) {}

  private static final int PAGES_PER_STEP = 256;
  private static final long PAUSE_MILLIS = 10;

  private final StreamContext context;
  private final BodyReader reader;
  private final long fromAddress;
  private final long toAddress;
  private final Runnable done;
  private final Iterator<PageId> pages;
  private final ArrayDeque<Survivor> survivors = new ArrayDeque<>();

  private Evacuation(
      StreamContext context, BodyReader reader, long fromAddress, long toAddress, Runnable done) {
    this.context = context;
    this.reader = reader;
    this.fromAddress = fromAddress;
    this.toAddress = toAddress;
    this.done = done;
    pages = context.bodies().pagesIn(fromAddress, toAddress).iterator();
  }

  static GroupStorage.Evacuator evacuator(StreamContext context, BodyReader reader) {
    return (fromAddress, toAddress, done) -> {
      if (context.isClosed()) {
        done.run();
      } else {
        new Evacuation(context, reader, fromAddress, toAddress, done).step();
      }
    };
  }

  private void step() {
    if (context.isClosed() || (survivors.isEmpty() && !pages.hasNext())) {
      done.run();
    } else if (context.storage().isBackedUp()) {
      context.loop().schedule(PAUSE_MILLIS, this::step);
    } else {
      findSurvivors();
      var batch = takeBatch();
      // All are read before any is written, so that they lie together and in order.
      Gather.<Survivor, @Nullable LogRecord>all(
          batch,
          (survivor, read) -> context.storage().read(survivor.location, read),
          records -> move(batch, records));
    }
  }

  private void findSurvivors() {
    for (int i = 0;
        i < PAGES_PER_STEP && pages.hasNext() && survivors.size() < BacklogCursor.MAX_BATCH_BODIES;
        i++) {
      var page = context.bodies().peek(pages.next());
      for (long rest = page.filled(); rest != 0; rest &= rest - 1) {
        int slot = SlotPage.firstOf(rest);
        var location = page.location(slot);
        if (location.address() >= fromAddress && location.address() < toAddress) {
          survivors.add(new Survivor(page.id().subject(), page.id().sequenceOf(slot), location));
        }
      }
    }
  }

  private List<Survivor> takeBatch() {
    var batch = new ArrayList<Survivor>();
    long bytes = 0;
    while (!survivors.isEmpty() && bytes < context.settings().batchBytes()) {
      batch.add(survivors.removeFirst());
      bytes += batch.getLast().location.length();
    }
    return batch;
  }

  private void move(List<Survivor> batch, List<@Nullable LogRecord> records) {
    var damaged = new ArrayList<BodyRef>();
    for (int i = 0; i < batch.size() && !context.isClosed(); i++) {
      move(batch.get(i), records.get(i), damaged);
    }
    // A body that cannot be repaired now keeps its segment, for a later evacuation to try again.
    Gather.<BodyRef, @Nullable Bytes>all(damaged, reader::repair, _ -> stepOnceSynced());
  }

  /** Copies that ran ahead of the disk would back the log up, and have sends refused. */
  private void stepOnceSynced() {
    if (context.isClosed()) step();
    else context.storage().whenSynced(() -> context.loop().inBackground(this::step));
  }

  private void move(Survivor survivor, @Nullable LogRecord record, List<BodyRef> damaged) {
    var bodies = context.bodies();
    long subject = survivor.subject;
    long sequence = survivor.sequence;
    // It may have been released or repaired while it was being read.
    if (!survivor.location.equals(bodies.locate(subject, sequence))) return;
    var ref = context.index().find(subject, sequence);
    if (ref != null) {
      var body = ref.takeFrom(record);
      if (body != null) {
        bodies.copy(subject, sequence, body);
      } else {
        damaged.add(ref);
      }
    } else if (record != null && !context.index().isReleased(subject, sequence)) {
      // Fetched for a snapshot that is not loaded yet, so the record is a bare copy.
      bodies.copy(subject, sequence, record.body());
    } else {
      bodies.drop(PageId.of(subject, sequence), 1L << PageId.slotOf(sequence));
    }
  }
}
