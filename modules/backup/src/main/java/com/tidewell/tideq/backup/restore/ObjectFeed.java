package com.tidewell.tideq.backup.restore;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Invariant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Reads some objects ahead, and hands them on in order. One that is missing or damaged is handed on
 * as empty. It belongs to its reader's thread.
 */
final class ObjectFeed {
  private static final int AHEAD = 3;

  private final CutReader reader;
  private final List<String> names;
  private final CutReader.Sink sink;
  private final Consumer<Optional<Bytes>> taker;
  private final Runnable done;
  private final Map<Integer, Optional<Bytes>> arrived = new HashMap<>();
  private int asked;
  private int taken;
  private boolean isWaiting;

  ObjectFeed(
      CutReader reader,
      List<String> names,
      CutReader.Sink sink,
      Consumer<Optional<Bytes>> taker,
      Runnable done) {
    this.reader = reader;
    this.names = names;
    this.sink = sink;
    this.taker = taker;
    this.done = done;
  }

  void pump() {
    if (isWaiting || reader.isOver()) return;
    while (asked < Math.min(names.size(), taken + AHEAD)) ask(asked++);
    if (taken == names.size()) {
      done.run();
    } else if (arrived.containsKey(taken)) {
      isWaiting = true;
      sink.whenReady(this::take);
    }
  }

  private void take() {
    isWaiting = false;
    taker.accept(Invariant.present(arrived.remove(taken++), "an object"));
    pump();
  }

  private void ask(int position) {
    reader.read(
        names.get(position),
        object -> {
          arrived.put(position, object);
          pump();
        });
  }
}
