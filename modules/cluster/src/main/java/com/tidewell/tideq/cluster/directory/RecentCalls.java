package com.tidewell.tideq.cluster.directory;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.tidewell.tideq.api.CallStamp;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.Edit;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.catalog.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls that have changed the catalog lately, so that a retry does not change it again. A note
 * is written in one step with its change. Any thread may read the notes.
 *
 * <p>They lie in a fixed number of short rows, so they need no budget and no cleaning. A full row
 * drops the oldest note of the account that has the most there.
 */
final class RecentCalls {
  static final int ROWS = 1024;
  static final int NOTES_PER_ROW = 64;

  /** A client's clock may be 15 minutes behind, and this leaves its retries as long again. */
  private static final long KEPT_SECONDS = 1_800;

  /**
   * One attempt that has had its effect.
   *
   * @param found whether what the call names was there
   */
  record Note(long account, CallStamp call, boolean found) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.number(account).fixed64(call.hash()).number(call.signedSeconds()).bool(found);
      AttemptTag.encode(out, call.attempt());
    }

    static Note decode(Decoder in) {
      long account = in.number();
      long hash = in.fixed64();
      long seconds = in.number();
      boolean found = in.bool();
      return new Note(account, new CallStamp(hash, AttemptTag.decode(in), seconds), found);
    }
  }

  private final Loop loop;
  private final Table<Integer, Bytes> rows;

  RecentCalls(Loop loop, Catalog catalog) {
    this.loop = loop;
    rows = catalog.tables().recentCalls;
  }

  /** The note of an earlier attempt that is surely of this call. */
  @Nullable Note find(@Nullable CallStamp call) {
    if (call == null) return null;
    return withHash(call.hash())
        .filter(
            note -> !AttemptTag.isDoubtful(call.attempt()) || note.call.attempt() == call.attempt())
        .findAny()
        .orElse(null);
  }

  /** Whether a call that was not {@linkplain #find found} may yet be the retry of a noted one. */
  boolean mayBeRetry(@Nullable CallStamp call) {
    return findPossible(call) != null;
  }

  /** The newest note that may be of this call. */
  @Nullable Note findPossible(@Nullable CallStamp call) {
    return call == null ? null : possible(call).reduce((_, newer) -> newer).orElse(null);
  }

  /** Whether it may be a later attempt at a call that found what it names. */
  boolean mayHaveFound(CallStamp call) {
    return possible(call)
        .anyMatch(note -> note.found && AttemptTag.mayRepeat(call.attempt(), note.call.attempt()));
  }

  private Stream<Note> possible(CallStamp call) {
    return withHash(call.hash())
        .filter(note ->
            Math.abs(call.signedSeconds() - note.call.signedSeconds())
                <= AttemptTag.lockOutSeconds(call.attempt()));
  }

  /** By a node's clock, or 0. */
  long deletedSeconds(QueueName name) {
    return withHash(hashOf(name)).mapToLong(note -> note.call.signedSeconds()).max().orElse(0);
  }

  /** The edits that note the call, if there is one. */
  List<Edit> note(long account, @Nullable CallStamp call, boolean found) {
    return call == null ? List.of() : add(new Note(account, call, found));
  }

  /** Likewise, for a call that deletes this queue. */
  List<Edit> noteDeletion(QueueName name, @Nullable CallStamp call) {
    if (call == null) return List.of();
    var byName = new CallStamp(hashOf(name), AttemptTag.ANY, loop.wallMillis() / 1000);
    return add(new Note(name.account(), call, true), new Note(name.account(), byName, true));
  }

  private List<Edit> add(Note... notes) {
    long oldestSeconds = loop.wallMillis() / 1000 - KEPT_SECONDS;
    var changed = new TreeMap<Integer, List<Note>>();
    for (var note : notes) {
      var row = changed.computeIfAbsent(rowOf(note.call.hash()), this::read);
      row.removeIf(old -> old.call.signedSeconds() < oldestSeconds);
      row.add(note);
      if (row.size() > NOTES_PER_ROW) dropOne(row);
    }
    return rows.putAll(Maps.transformValues(changed, row -> new Encoder(256).list(row).toBytes()));
  }

  private static void dropOne(List<Note> row) {
    var held = HashMultiset.create(Lists.transform(row, Note::account));
    row.remove(Collections.max(row, Comparator.comparingInt(note -> held.count(note.account))));
  }

  private Stream<Note> withHash(long hash) {
    return read(rowOf(hash)).stream().filter(note -> note.call.hash() == hash);
  }

  /** The oldest first. */
  private List<Note> read(int number) {
    var row = rows.get(number);
    return new ArrayList<>(row == null ? List.of() : new Decoder(row).list(Note::decode));
  }

  private static int rowOf(long hash) {
    return Math.floorMod(hash, ROWS);
  }

  private static long hashOf(QueueName name) {
    return Hashing.farmHashFingerprint64().hashBytes(name.toBytes().toArray()).asLong();
  }
}
