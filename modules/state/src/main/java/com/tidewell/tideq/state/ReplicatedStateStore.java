package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Pool;
import com.tidewell.tideq.base.Prefetchable;
import com.tidewell.tideq.raft.Epoch;
import com.tidewell.tideq.raft.GroupHost;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.raft.StateMachine;
import com.tidewell.tideq.raft.Upcoming;
import com.tidewell.tideq.storage.Pages;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state store on a Raft group. */
public final class ReplicatedStateStore implements StateStore {
  /** A page takes about a kilobyte. */
  public static final int DEFAULT_CACHED_PAGES = 8192;

  private static final int MAX_ENTRY_BYTES = 16 << 10;
  private static final int SPARE_WAITERS = 32;
  private static final Floor NO_FLOOR = new Floor(0, 0);

  private final Loop loop;
  private final int cachedPages;
  private final List<Listener> listeners = new ArrayList<>();
  private final WriteBatch batch = new WriteBatch();
  private final Pool<Waiters> spareWaiters = new Pool<>(SPARE_WAITERS, this::newWaiters);
  private final Runnable propose = this::propose;
  private final Replica<Waiters> replica;
  private @Nullable Records records;

  /** Those of the batch. Null while it is empty. */
  private @Nullable Waiters waiters;

  public ReplicatedStateStore(GroupHost host) {
    this(host, DEFAULT_CACHED_PAGES);
  }

  public ReplicatedStateStore(GroupHost host, int cachedPages) {
    this.loop = host.loop();
    this.cachedPages = cachedPages;
    this.replica = host.start(new Machine());
  }

  @Override
  public Replica<?> replica() {
    return replica;
  }

  @Override
  public void listen(Listener listener) {
    listeners.add(listener);
  }

  @Override
  public void attach(long space, @Nullable Prefetchable attachment) {
    records().attach(space, attachment);
  }

  @Override
  public void put(
      long space,
      long key,
      long revision,
      Encodable value,
      boolean pinned,
      long reliesOn,
      long deadlineMillis,
      WriteListener listener) {
    batch.put(space, key, revision, value, pinned, deadlineMillis);
    await(reliesOn, listener);
  }

  @Override
  public void beginTogether() {
    batch.beginTogether();
  }

  @Override
  public void endTogether() {
    batch.endTogether();
    proposeIfFull();
  }

  @Override
  public void retire(long space, long key, long revision, long reliesOn, WriteListener listener) {
    batch.retire(space, key, revision);
    await(reliesOn, listener);
  }

  @Override
  public void raiseFloor(
      long space, long revision, long floor, long reliesOn, WriteListener listener) {
    batch.raiseFloor(space, revision, floor);
    await(reliesOn, listener);
  }

  @Override
  public void retireClosed(long space, long key, long reliesOn, WriteListener listener) {
    batch.retireClosed(space, key);
    await(reliesOn, listener);
  }

  @Override
  public void reopen(long space, long reliesOn, WriteListener listener) {
    batch.reopen(space);
    await(reliesOn, listener);
  }

  @Override
  public void archive(long space, long reliesOn, WriteListener listener) {
    batch.archive(space);
    await(reliesOn, listener);
  }

  @Override
  public boolean isListed(long space) {
    var known = records().space(space);
    return known != null && !known.archived;
  }

  @Override
  public long reliedOn() {
    return records().reliedOn();
  }

  @Override
  public long losses() {
    return records().losses();
  }

  @Override
  public long lastRevision() {
    return records().lastRevision();
  }

  @Override
  public long read(long space, long key, Decoder value) {
    var known = records().space(space);
    return known == null ? 0 : records().read(known, key, value);
  }

  @Override
  public long prefetch(long space) {
    return records().prefetch(space) + batch.prefetch();
  }

  @Override
  public long keyAfter(long space, long afterKey) {
    var known = records().space(space);
    return known == null ? NO_KEY : records().keyAfter(known, afterKey);
  }

  @Override
  public Floor floor(long space) {
    var known = records().space(space);
    return known == null ? NO_FLOOR : known.floor();
  }

  @Override
  public long retiredAfter(long space, long afterKey) {
    var known = records().space(space);
    long key = known == null ? Runs.NONE : known.retired.ceiling(afterKey + 1);
    return key == Runs.NONE ? NO_KEY : key;
  }

  @Override
  public LongList spacesFrom(long first, int max) {
    return records().spacesFrom(first, max);
  }

  @Override
  public void unload(long space) {
    records().unload(space);
  }

  public void close() {
    replica.close();
  }

  /** For the write that has just been added to the batch. */
  private void await(long reliesOn, WriteListener listener) {
    var open = waiters;
    if (open == null) {
      open = spareWaiters.take();
      waiters = open;
      loop.atEndOfTurn(propose);
    }
    open.add(listener);
    batch.relyOn(reliesOn);
    proposeIfFull();
  }

  private void proposeIfFull() {
    if (batch.sizeBytes() >= MAX_ENTRY_BYTES && batch.mayEnd()) propose();
  }

  private void propose() {
    var full = waiters;
    if (full == null) return;
    waiters = null;
    replica.propose(batch, Replica.NO_DEADLINE, full);
    batch.clear();
  }

  private Waiters newWaiters() {
    return new Waiters(spareWaiters);
  }

  private Records records() {
    return Invariant.present(records, "the loaded state");
  }

  private final class Machine implements StateMachine<Waiters> {
    /** A lease must not run out while its worker's heartbeats cannot commit. */
    @Override
    public boolean runsLeases() {
      return true;
    }

    private final Decoder value = new Decoder();

    @Override
    public void load(Pages pages) {
      records = new Records(pages, cachedPages, listeners);
      listeners.forEach(Listener::reloaded);
    }

    @Override
    public void apply(
        long index,
        long timeMillis,
        Decoder command,
        long address,
        int length,
        @Nullable Waiters waiting) {
      WriteBatch.apply(command, timeMillis, records(), value, waiting);
      if (waiting != null) waiting.tellOutcomes();
    }

    @Override
    public long prefetch(Upcoming commands) {
      long[] spaces = commands.work();
      int count = 0;
      for (int i = 0; i < commands.count(); i++)
        count = WriteBatch.listSpaces(commands.command(i), spaces, count);
      return records().prefetch(spaces, count);
    }

    @Override
    public boolean handsOutNumbers() {
      return true;
    }

    @Override
    public void begin(Epoch epoch) {
      records().begin(epoch);
    }

    @Override
    public void leap(long losses) {
      if (losses <= records().losses()) return;
      records().leap(losses);
      listeners.forEach(Listener::reloaded);
    }

    @Override
    public void save() {
      records().save();
    }
  }
}
