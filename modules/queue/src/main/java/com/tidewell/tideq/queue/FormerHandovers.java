package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds the moves from before version 7 that a loss has undone: finished in their source's state
 * store, and missing from their target's stream. The body in the source is then the only one. A
 * source notes how far its moves to each target have come, and this asks how far they arrived.
 */
final class FormerHandovers {
  /**
   * @param number the highest of a move that the target had taken
   * @param lastSequence the highest of such a move's message
   * @param revision the note's own, which no record of those moves is above
   */
  private record Note(long source, Part target, long number, long lastSequence, long revision) {
    Note withNumber(long newNumber) {
      return new Note(source, target, newNumber, lastSequence, revision);
    }

    void write(Stores stores, Consumer<Boolean> done) {
      stores.putNote(
          source,
          Spaces.handoverKey(target.subject()),
          revision,
          out -> out.value(target).number(number).number(lastSequence),
          WriteListener.of(outcome -> done.accept(outcome instanceof WriteOutcome.Written)));
    }
  }

  private final Stores stores;
  private final Engine.Courier courier;
  private final MessageRecord record = new MessageRecord();
  private final Set<Note> unasked = new LinkedHashSet<>();

  /** The highest number that each note's target has said it has. */
  private final Map<Note, Long> answers = new LinkedHashMap<>();

  FormerHandovers(Stores stores, Engine.Courier courier) {
    this.stores = stores;
    this.courier = courier;
  }

  /** It must follow the records of these moves, and be written together with them. */
  static void note(Stores stores, long source, Part target, List<Move> arrived) {
    var old = read(stores, source, Spaces.handoverKey(target.subject()));
    long number = Math.max(old.number, arrived.getLast().record().revision());
    long last = arrived.stream().mapToLong(Move::sequence).reduce(old.lastSequence, Math::max);
    new Note(source, target, number, last, old.revision).write(stores, _ -> {});
  }

  /** No later message has left by such a move. */
  long lastMoved(long source) {
    return notesOf(source).stream().mapToLong(Note::lastSequence).max().orElse(0);
  }

  /** Once their messages are back, undone moves must not bring them back after another loss. */
  void forgetUndone(Consumer<Boolean> done) {
    Gather.<Note, Boolean>all(
        answers.entrySet().stream()
            .filter(each -> each.getValue() < each.getKey().number)
            .map(each -> each.getKey().withNumber(each.getValue()))
            .toList(),
        (note, written) -> note.write(stores, written),
        all -> done.accept(!all.contains(false)));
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
      notes.add(read(stores, source, key));
    }
    return notes;
  }

  private static Note read(Stores stores, long source, long key) {
    var in = new Decoder();
    long revision = stores.state().read(Spaces.profile(source), key, in);
    return revision == 0
        ? new Note(source, Part.NOWHERE, 0, 0, 0)
        : new Note(source, Part.decode(in), in.number(), in.number(), revision);
  }
}
