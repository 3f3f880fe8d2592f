package com.tidewell.tideq.backup.cut;

import com.tidewell.tideq.backup.archive.Records;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.stream.BodyRef;
import com.tidewell.tideq.stream.HeldBodies;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Reads bodies of a frozen stream into runs. It belongs to the stream's loop. */
final class BodyCopier {
  private static final int BODIES_PER_STEP = 128;
  private static final int MOST_LOST = 1_024;

  final ArrayDeque<BodyRef> unread = new ArrayDeque<>();
  final RunWriter writer;

  private final Steps steps;
  private final HeldBodies held;
  private final Set<BodyRef> lost;
  private boolean missedSome;

  /** It adds the bodies that no replica has to that set. */
  BodyCopier(Steps steps, HeldBodies held, RunWriter writer, Set<BodyRef> lost) {
    this.steps = steps;
    this.held = held;
    this.writer = writer;
    this.lost = lost;
  }

  /** Whether some were released before it could read them. No later cut lists those. */
  boolean missedSome() {
    return missedSome;
  }

  /**
   * Goes on until all are read, though not yet flushed.
   *
   * @param refill may add to {@link #unread}, or gives false if there are no more
   */
  void copy(BooleanSupplier refill, Runnable done) {
    Runnable again = () -> steps.soon(() -> copy(refill, done));
    if (writer.isFull()) writer.flush(again, steps::fail);
    else if (!unread.isEmpty()) read(again);
    else if (refill.getAsBoolean()) again.run();
    else done.run();
  }

  private void read(Runnable done) {
    var batch = new ArrayList<BodyRef>();
    long room = writer.objectBytes() / 4;
    while (!unread.isEmpty() && batch.size() < BODIES_PER_STEP && room >= 0) {
      batch.add(unread.remove());
      room -= batch.getLast().bodyBytes();
    }
    Gather.<BodyRef, HeldBodies.Found>all(batch, held::read, found -> take(batch, found, done));
  }

  private void take(List<BodyRef> batch, List<HeldBodies.Found> found, Runnable done) {
    boolean isStuck = false;
    for (int i = 0; i < batch.size(); i++) {
      var ref = batch.get(i);
      switch (found.get(i)) {
        case HeldBodies.Found.Body(var body) ->
            Records.writeBody(writer.out, ref.subject(), ref.sequence(), body);
        case HeldBodies.Found.None.RELEASED -> missedSome = true;
        case HeldBodies.Found.None.LOST -> lost.add(ref);
        case HeldBodies.Found.None.UNREADABLE -> isStuck = true;
      }
    }
    if (isStuck || lost.size() > MOST_LOST) steps.fail("bodies cannot be read");
    else done.run();
  }
}
