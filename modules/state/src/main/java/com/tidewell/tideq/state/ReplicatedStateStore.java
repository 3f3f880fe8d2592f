package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.raft.Epoch;
import com.tidewell.tideq.raft.GroupHost;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.raft.StateMachine;
import com.tidewell.tideq.storage.Location;
import com.tidewell.tideq.storage.Pages;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state store on a Raft group. */
public final class ReplicatedStateStore implements StateStore {
  /** A page takes about a kilobyte. */
  public static final int DEFAULT_CACHED_PAGES = 8192;

  private static final int MAX_ENTRY_BYTES = 64 << 10;
  private static final Floor NO_FLOOR = new Floor(0, 0);

  private final Loop loop;
  private final int cachedPages;
  private final List<Listener> listeners = new ArrayList<>();
  private final Replica<List<WriteOutcome>> replica;
  private @Nullable Records records;
  private @Nullable WriteBatch batch;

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
  public void write(Write write, long reliesOn, long deadlineMillis, Consumer<WriteOutcome> done) {
    if (batch == null) {
      batch = new WriteBatch();
      loop.atEndOfTurn(this::propose);
    }
    batch.add(write, reliesOn, deadlineMillis, done);
    if (batch.sizeBytes() >= MAX_ENTRY_BYTES) propose();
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
    write(
        revision == 0
            ? new Write.Create(space, key, value.toBytes(), pinned)
            : new Write.Swap(space, key, revision, value.toBytes(), pinned),
        reliesOn,
        deadlineMillis,
        outcome -> {
          switch (outcome) {
            case WriteOutcome.Written written -> listener.written(written.revision());
            case WriteOutcome.Refused refused -> listener.refused(refused);
            case WriteOutcome.Failed failed -> listener.failed(failed.failure());
          }
        });
  }

  @Override
  public long read(long space, long key, Decoder value) {
    var record = get(space, key);
    if (record == null) return 0;
    value.borrow(record.value().array(), record.value().offset(), record.value().length());
    return record.revision();
  }

  @Override
  public long reliedOn() {
    return records().reliedOn();
  }

  @Override
  public @Nullable Revisioned get(long space, long key) {
    var known = records().space(space);
    return known == null ? null : records().get(known, key);
  }

  @Override
  public void scan(long space, long afterKey, Visitor visitor) {
    var known = records().space(space);
    if (known != null) records().scan(known, afterKey, visitor);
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
    return key == Runs.NONE ? Long.MAX_VALUE : key;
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

  private void propose() {
    var full = batch;
    if (full == null) return;
    batch = null;
    replica.propose(full.command(), Replica.NO_DEADLINE, full::answer);
  }

  private Records records() {
    return Invariant.present(records, "the loaded state");
  }

  private final class Machine implements StateMachine<List<WriteOutcome>> {
    @Override
    public void load(Pages pages) {
      records = new Records(pages, cachedPages, listeners);
      listeners.forEach(Listener::reloaded);
    }

    @Override
    public List<WriteOutcome> apply(long index, long timeMillis, Bytes command, Location location) {
      return WriteBatch.apply(command, timeMillis, records());
    }

    @Override
    public void begin(Epoch epoch) {
      records().begin(epoch);
    }

    @Override
    public void save() {
      records().save();
    }
  }
}
