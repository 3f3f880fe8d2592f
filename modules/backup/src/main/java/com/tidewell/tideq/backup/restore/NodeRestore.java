package com.tidewell.tideq.backup.restore;

import com.tidewell.tideq.backup.archive.Errands;
import com.tidewell.tideq.backup.archive.Part;
import com.tidewell.tideq.backup.archive.Records;
import com.tidewell.tideq.backup.archive.Run;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.raft.snapshot.Seed;
import com.tidewell.tideq.storage.Pages;
import com.tidewell.tideq.storage.Storage;
import com.tidewell.tideq.stream.BodyChecklist;
import com.tidewell.tideq.stream.SeededBodies;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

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
  private static final int MOST_OPEN_WRITES = 8;
  private static final long PAUSE_MILLIS = 2;

  private final Cut cut;
  private final int node;
  private final Storage storage;
  private final Loop loop;
  private final boolean acceptsLacking;
  private final CutReader reader;
  private final Map<Integer, Seed> seeds = new HashMap<>();
  private final CompletableFuture<Findings> outcome = new CompletableFuture<>();
  private final AtomicLong doneBytes = new AtomicLong();

  /** Unless it accepts that, a group that lacks bodies is left unfinished. */
  public NodeRestore(
      Cut cut, int node, Storage storage, Loop loop, Errands errands, boolean acceptsLacking) {
    this.cut = cut;
    this.node = node;
    this.storage = storage;
    this.loop = loop;
    this.acceptsLacking = acceptsLacking;
    reader =
        new CutReader(
            cut.archive(), cut.manifest().timeMillis(), loop, errands, doneBytes::addAndGet);
  }

  /**
   * The node is restored only if the findings {@linkplain Findings#allowRestore allow it}. It fails
   * with an {@link IOException} if the store or the disk does. Safe for any thread.
   */
  public CompletableFuture<Findings> start() {
    loop.execute(this::readParts);
    return outcome;
  }

  /** Of {@link Cut#bytesFor}. Safe for any thread. */
  public long doneBytes() {
    return doneBytes.get();
  }

  private void readParts() {
    var left = new ArrayList<Part>();
    for (var part : cut.partsOn(node)) {
      var seed = new Seed(storage.attach(part.group(), loop));
      seed.storage().replay((_, _) -> {});
      seeds.put(part.group(), seed);
      if (part.group() == Groups.CATALOG) continue;
      if (seed.isFinished()) doneBytes.addAndGet(Run.bytesOf(part.runs()));
      else left.add(part);
    }
    var _ =
        reader
            .start(left, GroupSink::new)
            .whenComplete((findings, failure) -> {
              if (failure != null) outcome.completeExceptionally(failure);
              else loop.execute(() -> writeCatalog(() -> outcome.complete(findings)));
            });
  }

  private void writeCatalog(Runnable done) {
    Runnable writeCopy = () -> cut.catalog().writeCopy(storage, loop, done);
    var seed = seeds.get(Groups.CATALOG);
    if (seed == null) {
      writeCopy.run();
    } else {
      cut.catalog().pages().forEach(seed.pages()::put);
      save(cut.manifest().parts().get(Groups.CATALOG), seed, writeCopy);
    }
  }

  private static void save(Part part, Seed seed, Runnable done) {
    seed.finish(part.point(), part.reachedMillis());
    seed.storage().checkpoint(done);
  }

  private final class GroupSink implements CutReader.Sink {
    private final Part part;
    private final Seed seed;
    private final Pages pages;
    private @Nullable SeededBodies bodies;

    GroupSink(Part part) {
      this.part = part;
      seed = Invariant.present(seeds.get(part.group()), "a group's seed");
      pages = seed.pages();
      pages.clear();
    }

    @Override
    public void whenReady(Runnable task) {
      var group = seed.storage();
      boolean isBusy = bodies != null && bodies.openWrites() > MOST_OPEN_WRITES;
      if (group.isFull()) reader.fail("its disk is full");
      if (reader.isOver()) return;
      if (isBusy || group.isBackedUp() || group.arePagesBackedUp())
        loop.schedule(PAUSE_MILLIS, () -> whenReady(task));
      else task.run();
    }

    @Override
    public void rows(Bytes object) {
      seed.storage().noteBulkPages();
      Records.readRows(
          object,
          (key, value) -> {
            if (value == null) pages.delete(key);
            else pages.put(key, value);
          });
    }

    @Override
    public void bodies(Bytes object) {
      Records.readBodies(object, seeded()::offer);
      seeded().flush();
    }

    @Override
    public void findLacking(BodyChecklist.Visitor visitor, Runnable done) {
      if (seeded().openWrites() > 0) loop.schedule(1, () -> findLacking(visitor, done));
      else if (!seeded().findMissing(visitor)) loop.execute(() -> findLacking(visitor, done));
      else done.run();
    }

    @Override
    public void finish(boolean lacksBodies, Runnable done) {
      if (lacksBodies && !acceptsLacking) done.run();
      else save(part, seed, done);
    }

    /** It reads the index as it is made, so that waits for the last row. */
    private SeededBodies seeded() {
      if (bodies == null) bodies = new SeededBodies(seed.storage(), pages);
      return bodies;
    }
  }
}
