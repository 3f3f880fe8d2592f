package com.tidewell.tideq.backup.restore;

import com.tidewell.tideq.backup.archive.Errands;
import com.tidewell.tideq.backup.archive.Part;
import com.tidewell.tideq.backup.archive.Records;
import com.tidewell.tideq.backup.archive.Run;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.raft.snapshot.Seed;
import com.tidewell.tideq.storage.Storage;
import com.tidewell.tideq.stream.SeededBodies;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Fills one node's newly formatted storage from a cut. It belongs to one loop.
 *
 * <p>Every member of a group gets that group's whole state, so the result is a cold copy of a
 * cluster that stopped at the cut. Its first leaders begin epochs, as after any such copy.
 *
 * <p>Invariant: <b>a group counts as restored only once all of it is durable.</b> So it can be run
 * again on the same storage and cut, and then leaves out the groups and bodies that are there.
 */
public final class NodeRestore {
  /** So that the store, the disk and this loop all have work. */
  private static final int GROUPS_AT_ONCE = 4;

  private static final int MOST_OPEN_WRITES = 8;

  final Loop loop;

  private final Cut cut;
  private final Errands errands;
  private final Storage storage;
  private final Iterator<Part> parts;
  private final CompletableFuture<Long> outcome = new CompletableFuture<>();
  private final AtomicLong doneBytes = new AtomicLong();
  private long lostBodies;
  private int idleLanes;

  public NodeRestore(Cut cut, int node, Storage storage, Loop loop, Errands errands) {
    this.cut = cut;
    this.storage = storage;
    this.loop = loop;
    this.errands = errands;
    parts = cut.partsOn(node).iterator();
  }

  /**
   * Gives how many bodies the old site had lost already, or fails with an {@link IOException} that
   * names the cause. Safe for any thread.
   */
  public CompletableFuture<Long> start() {
    for (int i = 0; i < GROUPS_AT_ONCE; i++) loop.execute(this::next);
    return outcome;
  }

  /** Of {@link Cut#bytesFor}. Safe for any thread. */
  public long doneBytes() {
    return doneBytes.get();
  }

  boolean isOver() {
    return outcome.isDone();
  }

  void count(long bytes) {
    doneBytes.addAndGet(bytes);
  }

  void read(String name, Consumer<Bytes> done) {
    errands.run(loop, () -> cut.archive().read(name), done, this::fail);
  }

  private void next() {
    if (!parts.hasNext()) {
      if (++idleLanes == GROUPS_AT_ONCE)
        cut.catalog().writeCopy(storage, loop, () -> outcome.complete(lostBodies));
      return;
    }
    var part = parts.next();
    var seed = new Seed(storage.attach(part.group(), loop));
    seed.storage().replay((_, _) -> {});
    lostBodies += part.lost().size();
    if (part.group() == Groups.CATALOG) {
      cut.catalog().pages().forEach(seed.pages()::put);
      finish(part, seed);
    } else if (seed.isFinished()) {
      count(Run.bytesOf(part.runs()));
      loop.execute(this::next);
    } else {
      writeRows(part, seed);
    }
  }

  private void writeRows(Part part, Seed seed) {
    var pages = seed.pages();
    pages.clear();
    boolean isStream = part.group() == Groups.stream(Groups.shardOf(part.group()));
    feed(
        part.rows(),
        seed,
        () -> false,
        object -> {
          seed.storage().noteBulkPages();
          Records.readRows(
              object,
              (key, value) -> {
                if (value == null) pages.delete(key);
                else pages.put(key, value);
              });
        },
        isStream ? () -> writeBodies(part, seed) : () -> finish(part, seed));
  }

  private void writeBodies(Part part, Seed seed) {
    var bodies = new SeededBodies(seed.storage(), seed.pages());
    feed(
        part.bodies(),
        seed,
        () -> bodies.openWrites() > MOST_OPEN_WRITES,
        object -> {
          Records.readBodies(object, bodies::offer);
          bodies.flush();
        },
        () -> checkBodies(part, seed, bodies));
  }

  private void checkBodies(Part part, Seed seed, SeededBodies bodies) {
    if (bodies.openWrites() > 0) loop.schedule(1, () -> checkBodies(part, seed, bodies));
    else if (!bodies.findMissing()) loop.execute(() -> checkBodies(part, seed, bodies));
    else if (bodies.missing() <= part.lost().size()) finish(part, seed);
    else
      fail(
          "the cut lacks %d bodies of %s"
              .formatted(bodies.missing(), Groups.describe(Groups.shardOf(part.group()))));
  }

  private void finish(Part part, Seed seed) {
    seed.finish(part.point(), part.reachedMillis());
    seed.storage().checkpoint(this::next);
  }

  private void feed(
      List<Run> runs, Seed seed, BooleanSupplier isBusy, Consumer<Bytes> taker, Runnable done) {
    var group = seed.storage();
    BooleanSupplier mustWait =
        () -> {
          if (group.isFull()) fail("its disk is full");
          return isOver()
              || isBusy.getAsBoolean()
              || group.isBackedUp()
              || group.arePagesBackedUp();
        };
    new ObjectFeed(this, runs, mustWait, taker, done).pump();
  }

  private void fail(String problem) {
    outcome.completeExceptionally(new IOException(problem));
  }
}
