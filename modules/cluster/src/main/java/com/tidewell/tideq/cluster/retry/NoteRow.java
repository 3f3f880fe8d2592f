package com.tidewell.tideq.cluster.retry;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.tidewell.tideq.api.Directory.Deletion;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One row of {@link RecentCalls}. When it is full of deleted names it drops the oldest of the
 * account that has the most there, and remembers that it has forgotten one. Notes of calls are
 * dropped in the same way only before version 7, which has no {@link NotePage} to move them to.
 *
 * <pre>
 * | notes | each one's end | each deletion's revision | what was forgotten |
 * </pre>
 *
 * <p>Rows of older builds stop after the first or the second of these.
 */
public final class NoteRow {
  /** Stands for the revision of the row's last write, as a writer cannot know its own. */
  static final long THIS_REVISION = 0;

  /** So many of a name's last queues keep their notes, and are asked about receives and sends. */
  static final int LAST_OF_A_NAME = 8;

  private static final int MOST_NAMES = 128;

  /**
   * Only the notes from before version 7 can be so many, as they cannot be {@linkplain #merge
   * merged}. A name then stayed free for 3 s, so the oldest is past the 315 s that it was kept for.
   */
  private static final int MOST_YOUNG_OF_A_NAME = 110;

  /**
   * Equal calls with no ID leave a note each second. Those past so many give way to others, and so
   * do fewer once repeats take over half of the row.
   */
  private static final int MOST_REPEATS = 8;

  /** Whether the write with that revision may still matter. */
  @FunctionalInterface
  interface Youth {
    boolean test(long revision);
  }

  /** What the notes of equal calls with one outcome share. */
  private record Kind(long hash, boolean found) {}

  /**
   * One attempt that has had its effect, or its answer.
   *
   * @param found false if it was refused, as when what it names was not there
   * @param notedSeconds by a node's wall clock, which may have jumped. It gives no age.
   * @param deleted in the note that is kept under a deleted queue's name
   * @param revision for such a note, that of its write or of a later one
   */
  public record Note(
      long account,
      CallStamp call,
      boolean found,
      long notedSeconds,
      @Nullable FormerQueue deleted,
      long revision)
      implements Encodable {
    boolean isOfYoungDeletion(Youth youth) {
      return deleted != null && (revision == THIS_REVISION || youth.test(revision));
    }

    Deletion asDeletion() {
      return new Deletion(notedSeconds, call.signedSeconds());
    }

    private boolean isOfWideQueue() {
      return deleted != null && deleted.parts().size() > 1;
    }

    private Note withFirstPartOnly() {
      var trimmed = deleted == null ? null : deleted.withFirstPartOnly();
      return new Note(account, call, found, notedSeconds, trimmed, revision);
    }

    private Kind kind() {
      return new Kind(call.hash(), found);
    }

    private void encodeEnd(Encoder out) {
      out.number(notedSeconds).bool(deleted != null);
      if (deleted != null) out.value(deleted);
    }

    private Note withEnd(Decoder in) {
      long seconds = in.number();
      return new Note(
          account, call, found, seconds, in.bool() ? FormerQueue.decode(in) : null, revision);
    }

    private Note withRevision(Decoder in, long rowRevision) {
      if (deleted == null) return this;
      long stored = in.remaining() > 0 ? in.number() : THIS_REVISION;
      return new Note(
          account,
          call,
          found,
          notedSeconds,
          deleted,
          stored == THIS_REVISION ? rowRevision : stored);
    }

    @Override
    public void encode(Encoder out) {
      out.number(account).fixed64(call.hash()).number(call.signedSeconds()).bool(found);
      AttemptTag.encode(out, call.attempt());
    }

    private static Note decode(Decoder in) {
      long account = in.number();
      long hash = in.fixed64();
      long seconds = in.number();
      boolean found = in.bool();
      var call = new CallStamp(hash, AttemptTag.decode(in), seconds);
      return new Note(account, call, found, seconds, null, THIS_REVISION);
    }
  }

  /**
   * The young deletions that were dropped, with the revision and the second of the latest.
   *
   * @param ofOthers whether some were another account's
   */
  private record Forgotten(long account, boolean ofOthers, long revision, long seconds)
      implements Encodable {
    Forgotten and(Note note) {
      return new Forgotten(
          account,
          ofOthers || note.account != account,
          Math.max(revision, note.revision),
          Math.max(seconds, note.notedSeconds));
    }

    @Override
    public void encode(Encoder out) {
      out.number(account).bool(ofOthers).number(revision).number(seconds);
    }

    static Forgotten decode(Decoder in) {
      return new Forgotten(in.number(), in.bool(), in.number(), in.number());
    }
  }

  /** The oldest first. */
  private final List<Note> notes = new ArrayList<>();

  private @Nullable Forgotten forgotten;

  static NoteRow decode(Bytes stored, long revision) {
    var in = new Decoder(stored);
    var row = new NoteRow();
    row.notes.addAll(in.list(Note::decode));
    if (in.remaining() > 0) row.notes.replaceAll(note -> note.withEnd(in));
    row.notes.replaceAll(note -> note.withRevision(in, revision));
    if (in.remaining() > 0) row.forgotten = Forgotten.decode(in);
    return row;
  }

  Bytes encode() {
    var out = new Encoder(256).list(notes);
    notes.forEach(note -> note.encodeEnd(out));
    for (var note : notes) if (note.deleted != null) out.number(note.revision);
    if (forgotten != null) out.value(forgotten);
    return out.toBytes();
  }

  /** The oldest first. */
  Stream<Note> notes() {
    return notes.stream();
  }

  /** Without those of deleted names. */
  List<Note> calls() {
    return notes().filter(note -> note.deleted == null).toList();
  }

  void dropCalls() {
    notes.removeIf(note -> note.deleted == null);
  }

  /** Whether it may lack the note of a young deletion in that account. */
  boolean mayHaveForgotten(long account, Youth youth) {
    return forgotten != null
        && (forgotten.ofOthers || forgotten.account == account)
        && youth.test(forgotten.revision);
  }

  /** Drops the notes of old deletions. */
  void expire(Youth youth) {
    notes.removeIf(note -> note.deleted != null && !note.isOfYoungDeletion(youth));
    if (forgotten != null && !youth.test(forgotten.revision)) forgotten = null;
  }

  /**
   * Drops the older notes of a name that a newer one on the same shard can speak for. So a name
   * takes a few places however often it is deleted.
   *
   * @param isRecordedByName whether all that queue's purges left their records under its name
   */
  void merge(long nameHash, Predicate<FormerQueue> isRecordedByName) {
    var shards = new HashSet<Integer>();
    int newer = 0;
    for (var each = notes.reversed().iterator(); each.hasNext(); ) {
      var note = each.next();
      if (note.deleted == null || note.call.hash() != nameHash) continue;
      boolean isSpokenFor = !shards.add(note.deleted.first().shard());
      if (newer++ >= LAST_OF_A_NAME && isSpokenFor && isRecordedByName.test(note.deleted))
        each.remove();
    }
  }

  /** The notes of calls and those of deleted names each have their own room. */
  void add(Note added, int mostCalls, Youth youth) {
    notes.add(added);
    if (added.isOfWideQueue()) trimWideQueues();
    boolean isOfName = added.deleted != null;
    var rivals = notes.stream().filter(note -> (note.deleted != null) == isOfName).toList();
    if (rivals.size() <= (isOfName ? MOST_NAMES : mostCalls)) return;
    var byAccount = HashMultiset.create(Lists.transform(rivals, Note::account));
    var byKind = HashMultiset.create(Lists.transform(rivals, Note::kind));
    int repeats = rivals.size() - byKind.elementSet().size();
    int spared = isOfName || repeats > mostCalls / 2 ? 0 : MOST_REPEATS;
    var order =
        Comparator.<Note>comparingInt(note -> byAccount.count(note.account))
            .thenComparing(note -> !note.isOfYoungDeletion(youth))
            .thenComparingInt(note -> Math.max(spared, byKind.count(note.kind())));
    var dropped = Collections.max(rivals.subList(0, rivals.size() - 1), order);
    notes.remove(dropped);
    if (!dropped.isOfYoungDeletion(youth) || byKind.count(dropped.kind()) > MOST_YOUNG_OF_A_NAME)
      return;
    if (forgotten == null) forgotten = new Forgotten(dropped.account, false, 0, 0);
    forgotten = forgotten.and(dropped);
  }

  /** A row is written whole, so only a few notes may name up to 64 parts each. */
  private void trimWideQueues() {
    var wide = notes.stream().filter(Note::isOfWideQueue).toList();
    if (wide.size() > LAST_OF_A_NAME)
      notes.set(notes.indexOf(wide.getFirst()), wide.getFirst().withFirstPartOnly());
  }
}
