package com.tidewell.tideq.queue;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.state.StateStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What became of the messages of a salvaged subject. A survivor of a second loss can have the
 * originals in its stream, and the deletions of their copies in its state store. This joins the
 * two.
 *
 * <p>Each note is written after its fact, and never changes. So one that is missing can only let a
 * deleted message return. Notes are kept for good, since a survivor can be any distance behind.
 */
final class Lineage {
  /**
   * A stretch of a subject, which one page of a {@link Transfer} has dealt with.
   *
   * @param firstCopy the sequence number in the heir of the first copy. The others follow it.
   * @param copied in rising order. The stretch's other messages were gone.
   */
  record Stretch(long first, long through, long heir, long firstCopy, LongList copied)
      implements Encodable {
    /** Ends with runs, each as the distance from the last and its length. */
    @Override
    public void encode(Encoder out) {
      out.number(first).number(through).number(heir).number(firstCopy);
      long next = first;
      int i = 0;
      while (i < copied.size()) {
        long start = copied.getLong(i);
        int length = 1;
        while (i + length < copied.size() && copied.getLong(i + length) == start + length) length++;
        out.number(start - next).number(length);
        next = start + length;
        i += length;
      }
    }

    static Stretch decode(Decoder in) {
      var stretch =
          new Stretch(in.number(), in.number(), in.number(), in.number(), new LongArrayList());
      long next = stretch.first;
      while (in.remaining() > 0) {
        next += in.number();
        for (long left = in.number(); left > 0; left--) stretch.copied.add(next++);
      }
      return stretch;
    }

    boolean covers(long sequence) {
      return first <= sequence && sequence <= through;
    }
  }

  private record Route(long subject, int generation) {}

  private final Stores stores;
  private final Engine.Names names;
  private final Handovers handovers;
  private final MessageRecord record = new MessageRecord();

  /** Messages are asked for in order, so the next is most likely in the same stretch. */
  private final Map<Route, Stretch> lastRead = new HashMap<>();

  Lineage(Stores stores, Engine.Names names, Handovers handovers) {
    this.handovers = handovers;
    this.stores = stores;
    this.names = names;
  }

  /**
   * Notes the floor while it still covers only messages that are gone. It is too late once either
   * store shows that the copy has begun. False means "not known".
   */
  void noteFloor(long from, long to, Consumer<Boolean> done) {
    boolean isUntouched =
        generation(from, to) == 1
            && stores.profile(to).equals(Profile.NONE)
            && stores.stream().last(to) == 0
            && !stores.profile(from).dropped();
    long floor = stores.state().floor(Spaces.messages(from)).key();
    if (isUntouched && floor > 0)
      stores.note(from, Spaces.OWN_FLOOR_KEY, out -> out.number(floor), done);
    else done.accept(true);
  }

  /** Nothing waits for it. */
  void noteCopied(long from, Stretch stretch) {
    int generation = generation(from, stretch.heir());
    if (generation > 0)
      stores.note(from, Spaces.stretchKey(generation, stretch.through()), stretch, _ -> {});
  }

  /** Whether the state store shows that it, or a copy of it, was deleted, purged or has expired. */
  boolean isGone(long subject, long sequence) {
    boolean mayBeUndone = handovers.mayBeUndone(subject, sequence);
    if (!mayBeUndone && hasEnded(subject, sequence)) return true;
    for (int generation = names.heirsOf(subject).size(); generation > 0; generation--) {
      var stretch = stretchAround(new Route(subject, generation), sequence);
      if (stretch == null) continue;
      int place = stretch.copied().indexOf(sequence);
      if (place < 0 && mayBeUndone) continue;
      if (place < 0) return true;
      long heir = stretch.heir();
      if (!names.isRefilled(heir) && isGone(heir, stretch.firstCopy() + place)) return true;
    }
    return false;
  }

  /** One that was moved away does not count, since the loss may have taken its arrival. */
  private boolean hasEnded(long subject, long sequence) {
    if (stores.read(subject, sequence, record) && record.isFinished()) return !record.isMovedAway();
    if (stores.state().retiredAfter(Spaces.messages(subject), sequence - 1) == sequence)
      return true;
    var floor = stores.state().get(Spaces.profile(subject), Spaces.OWN_FLOOR_KEY);
    return floor != null && sequence <= new Decoder(floor.value()).number();
  }

  private @Nullable Stretch stretchAround(Route route, long sequence) {
    var stretch = lastRead.get(route);
    if (stretch != null && stretch.covers(sequence)) return stretch;
    long space = Spaces.profile(route.subject());
    long key = stores.state().keyAfter(space, Spaces.stretchKey(route.generation(), sequence) - 1);
    if (key == StateStore.NO_KEY || key >= Spaces.stretchKey(route.generation() + 1, 0))
      return null;
    var value = new Decoder();
    stores.state().read(space, key, value);
    stretch = Stretch.decode(value);
    lastRead.put(route, stretch);
    return stretch.covers(sequence) ? stretch : null;
  }

  /** 1 for its own heir, 2 for that one's, and 0 if the catalog's copy knows of no such line. */
  private int generation(long from, long to) {
    return names.heirsOf(from).indexOf(to) + 1;
  }
}
