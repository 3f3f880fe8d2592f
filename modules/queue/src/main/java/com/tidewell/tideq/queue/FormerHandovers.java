package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Gather;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds an earlier release's moves that a loss has undone: finished in their source's state store,
 * and missing from their target's stream. The body in the source is then the only one. That release
 * noted how far a source's moves to each target had come, and this asks how far they arrived.
 */
final class FormerHandovers {
  /**
   * @param number the highest of a move that the target had taken
   * @param lastSequence the highest of such a move's message
   * @param revision the note's own, which no record of those moves is above
   */
  private record Note(long source, Part target, long number, long lastSequence, long revision) {}

  private final Stores stores;
  private final Engine.Courier courier;
  private final MessageRecord record = new MessageRecord();
  private final Set<Note> unasked = new LinkedHashSet<>();

  /** The highest number that each note's target has said it has. */
  private final Map<Note, Long> answers = new HashMap<>();

  FormerHandovers(Stores stores, Engine.Courier courier) {
    this.stores = stores;
    this.courier = courier;
  }

  /**
   * For a message that the state store has as gone. With no record, nothing says how it went, and
   * it is kept. The answer counts only if it leaves no {@link #hasQuestions questions}.
   */
  boolean mayBeUndone(long source, long sequence) {
    boolean hasRecord = stores.read(source, sequence, record);
    if (hasRecord && !(record.isFinished() && record.claim() == 0)) return false;
    boolean mayBe = false;
    for (var note : notesOf(source)) {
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
    Gather.<Note, Boolean>all(
        notes,
        (note, answered) ->
            courier.call(
                note.target,
                new Call.FindArrivals(note.source),
                reply -> {
                  if (reply instanceof Reply.Arrivals taken) answers.put(note, taken.lastNumber());
                  answered.accept(reply instanceof Reply.Arrivals);
                }),
        all -> done.accept(!all.contains(false)));
  }

  private List<Note> notesOf(long source) {
    var notes = new ArrayList<Note>();
    long space = Spaces.profile(source);
    for (long key = stores.state().keyAfter(space, Spaces.OWN_FLOOR_KEY);
        key < Spaces.stretchKey(1, 0);
        key = stores.state().keyAfter(space, key)) {
      var in = new Decoder();
      long revision = stores.state().read(space, key, in);
      notes.add(new Note(source, Part.decode(in), in.number(), in.number(), revision));
    }
    return notes;
  }
}
