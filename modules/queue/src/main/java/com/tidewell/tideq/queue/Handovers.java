package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.state.StateStore;
import com.tidewell.tideq.state.WriteListener;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the moves that a loss has undone. A source's state store can have a move as finished whose
 * arrival the target's surviving stream lacks. The body in the source is then the only one.
 *
 * <p>So a source notes how far its moves to each target have come, in the write that finishes them,
 * and a salvage compares that with what the target has.
 */
final class Handovers {
  /**
   * @param number the highest of a move that the target has taken
   * @param lastSequence the highest of such a move's message
   * @param revision the note's own, which no record of those moves is above
   */
  private record Note(long source, Part target, long number, long lastSequence, long revision)
      implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.value(target).number(number).number(lastSequence);
    }
  }

  private final Stores stores;
  private final Engine.Courier courier;
  private final MessageRecord record = new MessageRecord();
  private final Map<Long, List<Note>> notesBySource = new HashMap<>();
  private final Set<Note> unasked = new LinkedHashSet<>();

  /** The highest number that each note's target has said it has. */
  private final Map<Note, Long> answers = new HashMap<>();

  Handovers(Stores stores, Engine.Courier courier) {
    this.stores = stores;
    this.courier = courier;
  }

  /** It must follow the moves' records, and be written together with them. */
  static void note(Stores stores, long source, Part target, long number, long lastSequence) {
    long key = Spaces.handoverKey(target.subject());
    var old = read(stores, source, key);
    var next =
        old == null
            ? new Note(source, target, number, lastSequence, 0)
            : new Note(
                source,
                target,
                Math.max(number, old.number),
                Math.max(lastSequence, old.lastSequence),
                old.revision);
    stores.putNote(source, key, next.revision, next, WriteListener.of(_ -> {}));
  }

  static boolean hasAny(Stores stores, long source) {
    return keyAfter(stores, source, Spaces.OWN_FLOOR_KEY) != StateStore.NO_KEY;
  }

  /**
   * Whether a message of a closed subject, which its state store has as gone, may have left by a
   * move that was undone. One whose record is retired may also have been deleted. The answer counts
   * only if it leaves no {@link #hasQuestions questions}.
   */
  boolean mayBeUndone(long source, long sequence) {
    boolean hasRecord = stores.read(source, sequence, record);
    if (hasRecord && !record.isMovedAway()) return false;
    boolean mayBe = false;
    for (var note : notesBySource.computeIfAbsent(source, this::notesOf)) {
      if (sequence > note.lastSequence || (hasRecord && record.revision() > note.revision))
        continue;
      var taken = answers.get(note);
      if (taken == null) unasked.add(note);
      else mayBe |= taken < note.number && (!hasRecord || taken < record.revision());
    }
    return mayBe;
  }

  boolean hasQuestions() {
    return !unasked.isEmpty();
  }

  /** Gives whether every target has answered. */
  void ask(Consumer<Boolean> done) {
    var notes = List.copyOf(unasked);
    unasked.clear();
    var all = new Gather<Boolean>(notes.size(), each -> done.accept(!each.contains(false)));
    for (int i = 0; i < notes.size(); i++) {
      var note = notes.get(i);
      var answered = all.slot(i);
      courier.call(
          note.target,
          new Call.FindArrivals(note.source),
          reply -> {
            if (reply instanceof Reply.Arrivals taken) answers.put(note, taken.lastNumber());
            answered.accept(reply instanceof Reply.Arrivals);
          });
    }
  }

  private List<Note> notesOf(long source) {
    var notes = new ArrayList<Note>();
    for (long key = keyAfter(stores, source, Spaces.OWN_FLOOR_KEY);
        key != StateStore.NO_KEY;
        key = keyAfter(stores, source, key)) {
      notes.add(Invariant.present(read(stores, source, key), "a listed note"));
    }
    return notes;
  }

  private static long keyAfter(Stores stores, long source, long after) {
    long key = stores.state().keyAfter(Spaces.profile(source), after);
    return key < Spaces.stretchKey(1, 0) ? key : StateStore.NO_KEY;
  }

  private static @Nullable Note read(Stores stores, long source, long key) {
    var in = new Decoder();
    long revision = stores.state().read(Spaces.profile(source), key, in);
    return revision == 0
        ? null
        : new Note(source, Part.decode(in), in.number(), in.number(), revision);
  }
}
