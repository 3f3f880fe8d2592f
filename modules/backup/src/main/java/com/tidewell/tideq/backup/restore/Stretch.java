package com.tidewell.tideq.backup.restore;

import com.google.common.primitives.ImmutableLongArray;
import com.tidewell.tideq.backup.archive.Part;
import com.tidewell.tideq.backup.archive.Run;
import com.tidewell.tideq.backup.restore.QueueSearch.Source;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.queue.cleanup.PurgeNote;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.state.SavedSpace;
import com.tidewell.tideq.stream.SavedSubject;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some consecutive messages that were in one part of a queue.
 *
 * @param lastSequence {@link Long#MAX_VALUE} if it is the last stretch
 * @param bodies the names of the objects that hold its shard's bodies
 */
record Stretch(
    Source source,
    long afterSequence,
    long lastSequence,
    ImmutableLongArray sequences,
    Long2LongMap tags,
    SavedSubject index,
    Part stream,
    List<String> bodies) {
  /** It blocks. */
  static Stretch read(Source source, long afterSequence, int mostPages) throws IOException {
    var archive = source.cut().archive();
    var parts = source.cut().read().parts();
    var stream = parts.get(Groups.stream(source.shard()));
    var purge = source.purge();
    var index =
        new SavedSubject(
            source.subject(),
            Math.max(afterSequence, purge == null ? 0 : purge.afterSequence()),
            mostPages);
    LoadedPages.readRows(archive, stream, index::offer);
    var tags = index.tags();
    long space = Spaces.messages(source.subject());
    var state = parts.get(Groups.state(source.shard()));
    var records =
        new SavedSpace(
            LoadedPages.of(archive, state, SavedSpace.needs(space, tags.keySet())), space);
    var sequences =
        ImmutableLongArray.copyOf(
            tags.keySet()
                .longStream()
                .sorted()
                .filter(sequence -> wasInQueue(records, sequence, purge)));
    boolean isLast = purge != null && index.lastSequence() >= purge.lastSequence();
    return new Stretch(
        source,
        afterSequence,
        isLast ? Long.MAX_VALUE : index.lastSequence(),
        sequences,
        tags,
        index,
        stream,
        Run.namesOf(stream.bodies()));
  }

  boolean covers(Source other, long sequence) {
    return source.equals(other) && afterSequence <= sequence && sequence < lastSequence;
  }

  /** The place of the first of its messages after that one. */
  int indexAfter(long sequence) {
    int found = Collections.binarySearch(sequences.asList(), sequence);
    return found >= 0 ? found + 1 : -found - 1;
  }

  /** One that is in flight counts, as does one that has begun to move and may not arrive. */
  private static boolean wasInQueue(SavedSpace records, long sequence, @Nullable PurgeNote purge) {
    if (purge != null && sequence > purge.lastSequence()) return false;
    // Under the purge's floor no lease has ended since.
    boolean wasOpen = purge != null || !records.isClosed(sequence);
    var stored = new Decoder();
    long revision = records.read(sequence, stored);
    if (revision == 0) return wasOpen;
    var record = new MessageRecord();
    record.decode(revision, stored);
    return record.isMoving() || (record.isLeased() && wasOpen);
  }
}
