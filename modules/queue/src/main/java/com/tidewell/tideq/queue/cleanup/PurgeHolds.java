package com.tidewell.tideq.queue.cleanup;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.view.Views;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.state.StateStore;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Keeps the sweeper off a purged or deleted queue until a backup's cut has what it held. A note
 * comes before the floor rises, and goes once a cut that lists it is stored.
 *
 * <p>Invariant: <b>while a note is held, nothing of its subject is released or retired.</b> A
 * leader that cannot wait any longer first writes that into the note, so no cut takes a part for
 * the whole.
 *
 * <p><b>A cut lists every purge, or an overflow that stands for it.</b> Otherwise a restore would
 * take an earlier one for the last.
 */
public final class PurgeHolds {
  /**
   * The notes of the purges that have taken effect, and any overflow.
   *
   * @param throughKey for {@link #saved}
   */
  public record Listing(List<PurgeNote> notes, long throughKey) {}

  private record Stored(long revision, PurgeNote note) {}

  /** A tenant's quota counts what is held, and must not depend on the backup's store for long. */
  private static final long LONGEST_MILLIS = 120_000;

  private static final long REVIEW_MILLIS = 1_000;

  /** Those of all the shards that a node leads must fit in one message. */
  private static final int MOST_NOTES = 512;

  private final int shard;
  private final Stores stores;
  private final Views views;
  private final BooleanSupplier leads;
  private final BooleanSupplier isBackedUp;

  /** The leader's copy of the notes. */
  private final NavigableMap<Long, Stored> notes = new TreeMap<>();

  private final LongSet held = new LongOpenHashSet();
  private long lastKey = Spaces.PROFILE_KEY;
  private boolean isReviewDue;

  public PurgeHolds(
      int shard, Stores stores, Views views, BooleanSupplier leads, BooleanSupplier isBackedUp) {
    this.shard = shard;
    this.stores = stores;
    this.views = views;
    this.leads = leads;
    this.isBackedUp = isBackedUp;
  }

  /** Call it before the floor is raised to that message. False means "not known". */
  public void note(long subject, long call, long lastSequence, Consumer<Boolean> done) {
    if (!leads.getAsBoolean()) {
      done.accept(false);
      return;
    }
    var profile = stores.profile(subject);
    var owner = profile.owner();
    long floor = stores.state().floor(Spaces.messages(subject)).key();
    boolean isFull = notes.size() >= MOST_NOTES;
    if (!isBackedUp.getAsBoolean() || owner == null || profile.isTopic()) {
      done.accept(true);
      return;
    }
    boolean takesNothing = floor >= lastSequence || isEmpty(subject, lastSequence);
    if ((takesNothing && !followsAnother(subject, call))
        || (isFull && notes.values().stream().anyMatch(each -> each.note.isOverflow()))) {
      done.accept(true);
      return;
    }
    long wallMillis = stores.loop().wallMillis();
    var part = new Part(shard, subject);
    put(
        ++lastKey,
        0,
        new PurgeNote(
            owner,
            part,
            call,
            takesNothing ? lastSequence : floor,
            lastSequence,
            wallMillis,
            stores.stateMillis(),
            /* isHeld= */ !isFull && !takesNothing,
            /* isOverflow= */ isFull),
        done);
  }

  public boolean holds(long subject) {
    return held.contains(subject);
  }

  /** It is of the entries that the leader has applied. */
  public Listing list() {
    reload();
    var listed = new ArrayList<PurgeNote>();
    long throughKey = 0;
    boolean hasPassedOne = false;
    for (var each : notes.entrySet()) {
      var note = each.getValue().note;
      long floor = stores.state().floor(Spaces.messages(note.part().subject())).key();
      if (note.isOverflow() || floor >= note.lastSequence()) listed.add(note);
      else hasPassedOne |= note.isHeld();
      if (!hasPassedOne) throughKey = each.getKey();
    }
    return new Listing(listed, throughKey);
  }

  /** A cut with that listing is in the store. If this fails, the next cut lists them again. */
  public void saved(long throughKey) {
    if (!leads.getAsBoolean() || notes.headMap(throughKey, true).isEmpty()) return;
    var state = stores.state();
    long position = Stores.position(stores.stream().replica());
    state.raiseFloor(
        Spaces.PURGES,
        state.floor(Spaces.PURGES).revision(),
        throughKey,
        position,
        WriteListener.of(_ -> {}));
    state.retireClosed(Spaces.PURGES, throughKey, position, WriteListener.of(_ -> reload()));
  }

  /** For a change of the lead, or of the notes. */
  public void reload() {
    notes.clear();
    held.clear();
    if (!leads.getAsBoolean()) return;
    var state = stores.state();
    for (long key = 0; (key = state.keyAfter(Spaces.PURGES, key)) != StateStore.NO_KEY; ) {
      var record = Invariant.present(state.get(Spaces.PURGES, key), "a note of a purge");
      var note = PurgeNote.decode(new Decoder(record.value()));
      notes.put(key, new Stored(record.revision(), note));
      if (note.isHeld()) held.add(note.part().subject());
      lastKey = Math.max(lastKey, key);
    }
    lastKey = Math.max(lastKey, state.floor(Spaces.PURGES).key());
    if (notes.isEmpty() || isReviewDue) return;
    isReviewDue = true;
    stores.loop().schedule(REVIEW_MILLIS, this::review);
  }

  /**
   * Two purges at once may each be the first in some parts of a wide queue, which only their notes
   * in the others can show. Those never take much of the room, and wait for version 10.
   */
  private boolean followsAnother(long subject, long call) {
    if ((call & 1) != 0 || notes.size() >= MOST_NOTES / 4) return false;
    var own =
        notes.values().stream()
            .map(Stored::note)
            .filter(note -> note.part().subject() == subject)
            .toList();
    return own.stream().noneMatch(note -> note.call() == call)
        && own.stream().anyMatch(note -> note.isNumbered() && !note.isEmpty());
  }

  /** So that a second purge, or a deletion, does not hide the one that mattered. */
  private boolean isEmpty(long subject, long lastSequence) {
    var view = views.get(subject);
    return view != null
        && view.lastSequence() >= lastSequence
        && view.visibleCount() + view.inFlightCount() + view.delayedCount() + view.movingCount()
            == 0;
  }

  private void review() {
    isReviewDue = false;
    reload();
    if (notes.isEmpty()) return;
    if (!isBackedUp.getAsBoolean()) {
      saved(notes.lastKey());
      return;
    }
    long oldestMillis =
        stores.stream().isDiskFull() ? Long.MAX_VALUE : stores.stateMillis() - LONGEST_MILLIS;
    for (var each : List.copyOf(notes.entrySet())) {
      var note = each.getValue().note;
      if (note.isHeld() && note.stateMillis() < oldestMillis)
        put(each.getKey(), each.getValue().revision, note.letGo(), _ -> {});
    }
  }

  private void put(long key, long revision, PurgeNote note, Consumer<Boolean> done) {
    var heard =
        WriteListener.of(outcome -> {
          reload();
          done.accept(outcome instanceof WriteOutcome.Written);
        });
    long position = Stores.position(stores.stream().replica());
    stores
        .state()
        .put(
            Spaces.PURGES,
            key,
            revision,
            note,
            /* pinned= */ false,
            position,
            Replica.NO_DEADLINE,
            heard);
  }
}
