package com.tidewell.tideq.queue.legacy;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.queue.Engine;
import com.tidewell.tideq.queue.move.Move;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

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
  private record Note(
      long source,
      Part target,
      long number,
      long lastSequence,
      HandoverTimes times,
      long revision) {
    Way way() {
      return new Way(source, target);
    }

    Note undated(long newNumber) {
      return new Note(source, target, newNumber, lastSequence, HandoverTimes.NONE, revision);
    }

    void write(Stores stores, Consumer<Boolean> done) {
      stores.putNote(
          source,
          Spaces.handoverKey(target.subject()),
          revision,
          out -> out.value(target).number(number).number(lastSequence).value(times),
          WriteListener.of(outcome -> done.accept(outcome instanceof WriteOutcome.Written)));
    }
  }

  private record Way(long source, Part target) {}

  private final Stores stores;
  private final Engine.Courier courier;
  private final long lossMillis;
  private final MessageRecord record = new MessageRecord();
  private final Set<Way> unasked = new LinkedHashSet<>();

  /** The highest number that each note's target has said it has. */
  private final Map<Way, Long> answers = new LinkedHashMap<>();

  /** The loss came no later than that time of the state store's. */
  FormerHandovers(Stores stores, Engine.Courier courier, long lossMillis) {
    this.lossMillis = lossMillis;
    this.stores = stores;
    this.courier = courier;
  }

  /** It must follow the records of these moves, and be written together with them. */
  static void note(Stores stores, long source, Part target, List<Move> arrived) {
    var old = read(stores, source, Spaces.handoverKey(target.subject()));
    long number = Math.max(old.number, arrived.getLast().record().revision());
    long last = arrived.stream().mapToLong(Move::sequence).reduce(old.lastSequence, Math::max);
    var times = old.times.withMovesAfter(old.number, arrived.getFirst().record().finishedMillis());
    new Note(source, target, number, last, times, old.revision).write(stores, _ -> {});
  }

  /** No later message has left by such a move. */
  long lastMoved(long source) {
    return notesOf(source).stream().mapToLong(Note::lastSequence).max().orElse(0);
  }

  /** It must come before the record of an undone move is retired. */
  void forgetTimes(long source, Consumer<Boolean> done) {
    rewrite(source, note -> note.undated(note.number), done);
  }

  /** Once their messages are back, undone moves must not bring them back after another loss. */
  void forgetUndone(long source, Consumer<Boolean> done) {
    rewrite(
        source,
        note -> note.undated(Math.min(note.number, answers.getOrDefault(note.way(), note.number))),
        done);
  }

  private void rewrite(long source, UnaryOperator<Note> change, Consumer<Boolean> done) {
    var notes = notesOf(source);
    Gather.<Note, Boolean>all(
        notes.stream().map(change).filter(note -> !notes.contains(note)).toList(),
        (note, written) -> note.write(stores, written),
        all -> done.accept(!all.contains(false)));
  }

  /**
   * For a message that the state store has as gone. With no record it is kept, unless every lost
   * move was too young to lose its own. The answer counts only if it leaves no {@link #hasQuestions
   * questions}.
   */
  boolean mayBeUndone(long source, long sequence) {
    boolean hasRecord = stores.read(source, sequence, record);
    if (hasRecord && !(record.isFinished() && record.claim() == 0)) return false;
    boolean mayBe = false;
    for (var note : notesOf(source)) {
      if (sequence > note.lastSequence || (hasRecord && record.revision() > note.revision))
        continue;
      var taken = answers.get(note.way());
      if (taken == null) unasked.add(note.way());
      else if (taken < note.number)
        mayBe |=
            hasRecord
                ? taken < record.revision()
                : !note.times.areRecordsKeptAfter(taken, lossMillis);
    }
    return mayBe;
  }

  boolean hasQuestions() {
    return !unasked.isEmpty();
  }

  /** Gives whether every target has answered. */
  void ask(Consumer<Boolean> done) {
    var ways = List.copyOf(unasked);
    unasked.clear();
    Gather.<Way, Boolean>all(
        ways,
        (way, answered) ->
            courier.call(
                way.target,
                new Call.FindArrivals(way.source),
                reply -> {
                  if (reply instanceof Reply.Arrivals taken) answers.put(way, taken.lastNumber());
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
        ? new Note(source, Part.NOWHERE, 0, 0, HandoverTimes.NONE, 0)
        : new Note(
            source, Part.decode(in), in.number(), in.number(), HandoverTimes.decode(in), revision);
  }
}
