package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.storage.Location;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells whether one replica is a full copy of its stream's bodies. It belongs to their loop. */
public final class LocalCopies {
  /** How many bodies a check has read, and how many of those were damaged or absent. */
  public record Checked(long bodies, long badBodies) {}

  /** Neighbouring messages of which no replica has a good copy. There is at least one. */
  public record Lost(long subject, List<Long> sequences) {}

  /** A move has one ticket, and so has each operator who verifies the shard. */
  private static final int MAX_TICKETS = 16;

  private static final long OFFER_MILLIS = 30_000;

  private final StreamContext context;
  private final BodyReader reader;
  private final BodyRepair bodyRepair;

  private final SequencedSet<Long> waiting = new LinkedHashSet<>();
  private final SequencedMap<Long, Checked> ended = new LinkedHashMap<>();
  private @Nullable Pass running;

  LocalCopies(StreamContext context, BodyReader reader, BodyRepair bodyRepair) {
    this.context = context;
    this.reader = reader;
    this.bodyRepair = bodyRepair;
  }

  /** The gaps that are known. Only a {@link #check} and the scrub find those that nobody reads. */
  public BodyHealth health() {
    return bodyRepair.health();
  }

  /** Asks that former replica for missing bodies too, for as long as it repeats its offer. */
  public void acceptOffer(int node) {
    context.donorsUntilMillis.put(node, context.loop().nowMillis() + OFFER_MILLIS);
  }

  /**
   * Asks every replica again for the lost bodies, since a read that failed once may work now. Gives
   * false if one did not answer.
   */
  public void confirmLoss(Consumer<Boolean> done) {
    if (health().lost() == 0) done.accept(true);
    else bodyRepair.afterTrying(() -> done.accept(!bodyRepair.isLossInDoubt()));
  }

  /** Null past the last, and unless every other replica has said that it lacks them all too. */
  public @Nullable Lost lostAfter(@Nullable Lost previous) {
    if (context.isClosed() || health().lost() == 0) return null;
    var from =
        previous == null
            ? RowKind.GAPS.key()
            : RowKind.after(
                RowKind.GAPS.key(PageId.of(previous.subject, previous.sequences.getLast())));
    var found = context.bodies().gaps().from(from, 1).firstEntry();
    if (found == null) return null;
    var sequences = new ArrayList<Long>();
    for (long slots = found.getValue(); slots != 0; slots &= slots - 1)
      sequences.add(found.getKey().sequenceOf(SlotPage.firstOf(slots)));
    return new Lost(found.getKey().subject(), sequences);
  }

  /** Where this node has put that body, if anywhere. */
  public @Nullable Location locate(long subject, long sequence) {
    var page = context.bodies().peek(PageId.of(subject, sequence));
    int slot = PageId.slotOf(sequence);
    return page.has(slot) ? page.location(slot) : null;
  }

  /** Reads this node's copy from its disk. Null if that is bad or absent; no peer is asked. */
  public void read(long subject, long sequence, Consumer<@Nullable Bytes> done) {
    var ref = context.isClosed() ? null : context.index().find(subject, sequence);
    if (ref == null) done.accept(null);
    else context.bodies().readFromDisk(ref, done);
  }

  /**
   * Reads every live body from the disk, a batch at a time, and mends what it can. That may take an
   * hour, so the first call with a ticket begins it, and calls give null until it has ended. A
   * restart forgets the tickets, and the next call begins anew.
   */
  public @Nullable Checked check(long ticket) {
    if (context.isClosed()) return null;
    var outcome = ended.get(ticket);
    if (outcome != null || (running != null && running.tickets.contains(ticket))) return outcome;
    if (waiting.size() < MAX_TICKETS) waiting.add(ticket);
    if (running == null) beginNext();
    return null;
  }

  private void beginNext() {
    running = waiting.isEmpty() ? null : new Pass(List.copyOf(waiting));
    waiting.clear();
    if (running != null) context.later(0, running::step);
  }

  private final class Pass {
    private final List<Long> tickets;
    private final BacklogCursor cursor = BacklogCursor.overHeldNow(context);
    private long readBodies;
    private long badBodies;

    Pass(List<Long> tickets) {
      this.tickets = tickets;
    }

    void step() {
      if (cursor.isFinished()) {
        bodyRepair.afterTrying(this::end);
        return;
      }
      reader.check(
          cursor.nextHeld(context),
          sound -> {
            readBodies += sound.size();
            badBodies += sound.stream().filter(each -> !each).count();
            context.later(1, this::step);
          });
    }

    private void end() {
      tickets.forEach(ticket -> ended.put(ticket, new Checked(readBodies, badBodies)));
      while (ended.size() > 2 * MAX_TICKETS) ended.pollFirstEntry();
      beginNext();
    }
  }
}
