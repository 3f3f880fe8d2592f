package com.tidewell.tideq.backup.restore;

import com.tidewell.tideq.backup.archive.Archive;
import com.tidewell.tideq.backup.archive.BadObjectException;
import com.tidewell.tideq.backup.archive.Errands;
import com.tidewell.tideq.backup.archive.Part;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.stream.BodyChecklist;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * The one way in which a cut's parts are read, for a restore and for its {@link CutCheck}. A bad
 * object stops nothing: it is noted, and all else is read. It belongs to one thread.
 */
final class CutReader {
  /** Where a part goes. Callbacks run on the reader's thread. */
  interface Sink {
    /** Runs the task once there is room for an object. */
    void whenReady(Runnable task);

    void rows(Bytes object);

    /** They come after all rows. */
    void bodies(Bytes object);

    /** Gives the messages that the rows list, and whose bodies have not come. */
    void findLacking(BodyChecklist.Visitor visitor, Runnable done);

    /** Only for a part that has all its rows. */
    void finish(boolean lacksBodies, Runnable done);
  }

  /** So that the store, the disk and this thread all have work. */
  private static final int PARTS_AT_ONCE = 4;

  final Archive archive;
  final long cutMillis;
  final Findings findings = new Findings();

  /** Takes the size of each of the cut's own objects. */
  final LongConsumer progress;

  private final Executor home;
  private final Errands errands;
  private final CompletableFuture<Findings> outcome = new CompletableFuture<>();
  private int idleLanes;

  CutReader(
      Archive archive, long cutMillis, Executor home, Errands errands, LongConsumer progress) {
    this.archive = archive;
    this.cutMillis = cutMillis;
    this.home = home;
    this.errands = errands;
    this.progress = progress;
  }

  /** It fails with an {@link IOException} if the store does. */
  CompletableFuture<Findings> start(List<Part> parts, Function<Part, Sink> sinks) {
    var left = parts.iterator();
    for (int i = 0; i < PARTS_AT_ONCE; i++) home.execute(() -> next(left, sinks));
    return outcome;
  }

  private void next(Iterator<Part> left, Function<Part, Sink> sinks) {
    if (left.hasNext()) {
      var part = left.next();
      new PartReader(this, part, sinks.apply(part), () -> home.execute(() -> next(left, sinks)))
          .start();
    } else if (++idleLanes == PARTS_AT_ONCE) {
      outcome.complete(findings);
    }
  }

  boolean isOver() {
    return outcome.isDone();
  }

  void read(String name, Consumer<Optional<Bytes>> done) {
    ask(
        () -> {
          try {
            return new Read(Optional.of(archive.read(name)), "");
          } catch (BadObjectException e) {
            return new Read(Optional.empty(), Errands.explain(e));
          }
        },
        read -> {
          if (read.object.isEmpty()) findings.fault(read.fault);
          done.accept(read.object);
        });
  }

  <T> void ask(Errands.Call<T> call, Consumer<T> done) {
    errands.run(home, call, done, this::fail);
  }

  void fail(String problem) {
    outcome.completeExceptionally(new IOException(problem));
  }

  private record Read(Optional<Bytes> object, String fault) {}
}
