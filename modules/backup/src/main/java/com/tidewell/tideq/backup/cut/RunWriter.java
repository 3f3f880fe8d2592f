package com.tidewell.tideq.backup.cut;

import com.tidewell.tideq.backup.archive.Run;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Fills objects, and adds them to the last of some runs. It belongs to one loop. */
final class RunWriter {
  final Encoder out = new Encoder(0);

  private final Session session;
  private final Loop loop;
  private final long timeMillis;
  private final List<Run> runs;
  private final Consumer<Bytes> stored;

  /** The listener gets each object that the store has taken. */
  RunWriter(Task task, Loop loop, List<Run> earlier, Consumer<Bytes> stored) {
    this.stored = stored;
    session = task.session();
    this.loop = loop;
    timeMillis = task.timeMillis();
    runs = new ArrayList<>(earlier);
  }

  int objectBytes() {
    return session.terms.objectBytes();
  }

  boolean isFull() {
    return out.size() >= objectBytes();
  }

  List<Run> runs() {
    return List.copyOf(runs);
  }

  /** Nothing may be written until one of the callbacks has run. */
  void flush(Runnable done, Consumer<String> failed) {
    if (out.size() == 0) {
      done.run();
      return;
    }
    if (runs.isEmpty()) beginRun();
    var run = runs.getLast();
    var content = out.toBytes();
    session.errands.run(
        loop,
        () -> session.archive.create(run.name(run.objects()), content),
        isCreated -> {
          if (isCreated) {
            runs.set(runs.size() - 1, run.with(content.length()));
            stored.accept(content);
            out.clear();
          } else if (run.objects() == 0) {
            failed.accept("the store says that a new object exists already");
            return;
          } else {
            // A cut that was given up has added to this run.
            beginRun();
          }
          flush(done, failed);
        },
        failed);
  }

  private void beginRun() {
    runs.add(Run.begin(timeMillis, loop.random().nextLong()));
  }
}
