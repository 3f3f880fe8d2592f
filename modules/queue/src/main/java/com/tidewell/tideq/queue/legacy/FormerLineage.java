package com.tidewell.tideq.queue.legacy;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Profile;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the state store knows of a closed subject's messages, and of the copies that an earlier
 * release made. The survivor of a second loss can have the originals in its stream, and the
 * deletions of their copies in its state store. That release's notes join the two.
 *
 * <p>Each note was written after its fact, so one that is missing cannot lose a message.
 */
final class FormerLineage {
  /** What {@link #placeOf} gives for a message that was gone when its stretch was copied. */
  private static final long PASSED_OVER = -1;

  /**
   * The messages that one page of a copy dealt with.
   *
   * @param firstCopy the number in the heir of the first copy. The others follow it.
   * @param runs of copied messages, each as its distance from the last and its length
   */
  private record Stretch(long first, long through, long heir, long firstCopy, Decoder runs) {}

  private final Shard shard;
  private final Stores stores;
  private final FormerHandovers handovers;
  private final MessageRecord record = new MessageRecord();

  FormerLineage(Shard shard, FormerHandovers handovers) {
    this.shard = shard;
    this.handovers = handovers;
    stores = shard.stores();
  }

  /** The last message that the stream shows to be copied. */
  long lastCopied(long subject) {
    return shard.names().heirsOf(subject).stream()
        .mapToLong(heir -> stores.stream().lastNumber(heir, subject))
        .max()
        .orElse(0);
  }

  /** Keeps the floor from before the copy. False means "not known". */
  void noteFloor(long subject, Consumer<Boolean> done) {
    long floor = floor(subject);
    if (floor == 0 || !isUntouched(subject)) done.accept(true);
    else
      stores.putNote(
          subject,
          Spaces.OWN_FLOOR_KEY,
          0,
          out -> out.number(floor),
          WriteListener.of(outcome -> done.accept(!(outcome instanceof WriteOutcome.Failed))));
  }

  /** Whether it, or a copy of it, was deleted or purged, has expired, or is in another queue. */
  boolean isGone(long subject, long sequence) {
    BooleanSupplier staysAway = () -> !handovers.mayBeUndone(subject, sequence);
    if (hasEnded(subject, sequence) && staysAway.getAsBoolean()) return true;
    for (int generation = shard.names().heirsOf(subject).size(); generation > 0; generation--) {
      var stretch = stretchAround(subject, generation, sequence);
      if (stretch == null) continue;
      long place = placeOf(sequence, stretch);
      boolean isGone =
          place == PASSED_OVER
              ? staysAway.getAsBoolean()
              : !shard.names().isRefilled(stretch.heir)
                  && isGone(stretch.heir, stretch.firstCopy + place);
      if (isGone) return true;
    }
    return false;
  }

  private boolean hasEnded(long subject, long sequence) {
    return (stores.read(subject, sequence, record) && record.isFinished())
        || stores.state().retiredAfter(Spaces.messages(subject), sequence - 1) == sequence
        || sequence <= trustedFloor(subject);
  }

  /** The earlier release raised the floor behind its copy, which a later loss may have undone. */
  private long trustedFloor(long subject) {
    if (isUntouched(subject) || !isCopyInDoubt(subject)) return floor(subject);
    var noted = stores.state().get(Spaces.profile(subject), Spaces.OWN_FLOOR_KEY);
    return noted == null ? 0 : new Decoder(noted.value()).number();
  }

  /** A copy begins with its heir's profile. */
  private boolean isUntouched(long subject) {
    var heirs = shard.names().heirsOf(subject);
    return !stores.profile(subject).dropped()
        && (heirs.isEmpty() || stores.profile(heirs.getFirst()).equals(Profile.NONE));
  }

  private boolean isCopyInDoubt(long subject) {
    return stores.stream().losses() > 0
        || shard.names().heirsOf(subject).stream()
            .anyMatch(heir -> shard.names().hasLossAfter(shard.part(heir).shard(), heir));
  }

  private long floor(long subject) {
    return stores.state().floor(Spaces.messages(subject)).key();
  }

  private @Nullable Stretch stretchAround(long subject, int generation, long sequence) {
    long space = Spaces.profile(subject);
    long key = stores.state().keyAfter(space, Spaces.stretchKey(generation, sequence) - 1);
    var note = key < Spaces.stretchKey(generation + 1, 0) ? stores.state().get(space, key) : null;
    if (note == null) return null;
    var in = new Decoder(note.value());
    var stretch = new Stretch(in.number(), in.number(), in.number(), in.number(), in);
    return stretch.first <= sequence && sequence <= stretch.through ? stretch : null;
  }

  /** How many of the stretch's messages were copied before that one. It uses up the runs. */
  private static long placeOf(long sequence, Stretch stretch) {
    long place = 0;
    long next = stretch.first;
    while (stretch.runs.remaining() > 0) {
      long start = next + stretch.runs.number();
      next = start + stretch.runs.number();
      if (sequence < start) break;
      if (sequence < next) return place + sequence - start;
      place += next - start;
    }
    return PASSED_OVER;
  }
}
