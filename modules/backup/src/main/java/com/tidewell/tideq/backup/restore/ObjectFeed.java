package com.tidewell.tideq.backup.restore;

import com.tidewell.tideq.backup.archive.Run;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Invariant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Reads some objects ahead, and hands them on in order. It belongs to one loop. */
final class ObjectFeed {
  private static final int AHEAD = 3;
  private static final long PAUSE_MILLIS = 2;

  private final NodeRestore restore;
  private final List<String> names;
  private final BooleanSupplier mustWait;
  private final Consumer<Bytes> taker;
  private final Runnable done;
  private final Map<Integer, Bytes> arrived = new HashMap<>();
  private int asked;
  private int taken;
  private boolean isPaused;

  ObjectFeed(
      NodeRestore restore,
      List<Run> runs,
      BooleanSupplier mustWait,
      Consumer<Bytes> taker,
      Runnable done) {
    this.restore = restore;
    this.mustWait = mustWait;
    this.taker = taker;
    this.done = done;
    names = Run.namesOf(runs);
  }

  void pump() {
    if (isPaused || restore.isOver()) return;
    while (arrived.containsKey(taken)) {
      if (mustWait.getAsBoolean()) {
        isPaused = true;
        restore.loop.schedule(PAUSE_MILLIS, this::resume);
        return;
      }
      var object = Invariant.present(arrived.remove(taken++), "an object");
      taker.accept(object);
      restore.count(object.length());
    }
    if (taken == names.size()) done.run();
    while (asked < Math.min(names.size(), taken + AHEAD)) ask(asked++);
  }

  private void resume() {
    isPaused = false;
    pump();
  }

  private void ask(int position) {
    restore.read(
        names.get(position),
        object -> {
          arrived.put(position, object);
          pump();
        });
  }
}
