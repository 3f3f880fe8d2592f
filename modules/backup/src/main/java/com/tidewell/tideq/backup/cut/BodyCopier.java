package com.tidewell.tideq.backup.cut;

import com.tidewell.tideq.backup.archive.Records;
import com.tidewell.tideq.backup.archive.Run;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.stream.BodyRef;
import com.tidewell.tideq.stream.HeldBodies;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Reads bodies of a frozen stream into runs. It belongs to the stream's loop. */
final class BodyCopier {
  private static final int BODIES_PER_STEP = 128;

  final ArrayDeque<BodyRef> unread = new ArrayDeque<>();
  final RunWriter writer;

  private final Steps steps;
  private final HeldBodies held;
  private final Audit audit;
  private final BiPredicate<BodyRef, HeldBodies.Found.None> mayLeaveOut;
  private @Nullable BodyRef obstacle;

  /** It stops at the first body that it can neither read nor leave out. */
  BodyCopier(
      Steps steps,
      Task task,
      HeldBodies held,
      List<Run> runs,
      Audit audit,
      BiPredicate<BodyRef, HeldBodies.Found.None> mayLeaveOut) {
    this.steps = steps;
    this.held = held;
    this.audit = audit;
    this.mayLeaveOut = mayLeaveOut;
    writer = new RunWriter(task, steps.capture().loop, runs, audit::stored);
  }

  /** The body at which it has stopped, if any. */
  @Nullable BodyRef obstacle() {
    return obstacle;
  }

  /**
   * Goes on until all are read, though not yet flushed.
   *
   * @param refill may add to {@link #unread}, or gives false if there are no more
   */
  void copy(BooleanSupplier refill, Runnable done) {
    Runnable again = () -> steps.soon(() -> copy(refill, done));
    if (obstacle != null) done.run();
    else if (writer.isFull()) writer.flush(again, steps::fail);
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
    for (int i = 0; i < batch.size() && obstacle == null; i++) {
      var ref = batch.get(i);
      switch (found.get(i)) {
        case HeldBodies.Found.Body(var body) ->
            Records.writeBody(writer.out, ref.subject(), ref.sequence(), body);
        case HeldBodies.Found.None why when mayLeaveOut.test(ref, why) -> audit.excused(ref);
        case HeldBodies.Found.None _ -> obstacle = ref;
      }
    }
    done.run();
  }
}
