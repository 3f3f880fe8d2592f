package com.tidewell.tideq.cluster.usage;

import static java.util.Comparator.comparingLong;

import com.google.common.base.Suppliers;
import com.tidewell.tideq.api.usage.Counts;
import com.tidewell.tideq.api.usage.UsageBook;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.Edit;
import com.tidewell.tideq.cluster.catalog.PeriodicTask;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.directory.Countdown;
import com.tidewell.tideq.cluster.directory.UsageRows;
import com.tidewell.tideq.cluster.directory.UsageSheet;
import com.tidewell.tideq.cluster.hosting.Hosting;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.storage.Storage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes this node's counts of calls, and what the shards that it leads have stored, to the
 * catalog. It belongs to the home loop.
 */
public final class UsageMeter {
  private static final long TICK_MILLIS = 4_000;

  /**
   * Every node gets every node's writes, and a round lists every queue. So a large cluster's rounds
   * are further apart.
   */
  private static final long MILLIS_PER_PAIR_OF_NODES = 80;

  private static final long MILLIS_PER_QUEUE = 1;
  private static final long LONGEST_REST_MILLIS = 15 * 60_000;

  private final int self;
  private final Loop home;
  private final Catalog catalog;
  private final Tables tables;
  private final Storage storage;
  private final UsageRows rows;
  private final ShardReader shards;
  private final Countdown ends;
  private @Nullable CallBatches calls;
  private volatile Supplier<Map<Long, Long>> storedBytes = Map::of;
  private boolean isInRound;
  private long nextRoundMillis;

  /** Make it before the catalog starts. */
  public UsageMeter(int self, Loop home, Catalog catalog, Hosting hosting, Storage storage) {
    this.self = self;
    this.home = home;
    this.catalog = catalog;
    this.storage = storage;
    tables = catalog.tables();
    rows = new UsageRows(catalog);
    ends = new Countdown(home, catalog, tables.usageEnds);
    tables.usageMarks.listen((_, _, _) -> storedBytes = Suppliers.memoize(this::sumMarks));
    shards = new ShardReader(home, tables, hosting);
  }

  public void start() {
    tick();
    ends.start(rows::drop);
    new PeriodicTask<>(home, catalog::isLeader, 0, () -> rows.closings(home.wallMillis() / 1000))
        .start();
  }

  /** For that loop. */
  public UsageBook book(Loop loop) {
    return new LaneUsage(loop, home, catalog, this);
  }

  void add(Map<UsageBook.Payer, Counts> counted) {
    if (calls != null && !counted.isEmpty()) calls.add(counted, home.wallMillis(), writtenBatch());
  }

  /** By account. Safe for any thread. */
  Map<Long, Long> storedBytes() {
    return storedBytes.get();
  }

  private Map<Long, Long> sumMarks() {
    var bytes = new HashMap<Long, Long>();
    for (var stored : tables.usageMarks.sorted().values()) {
      for (var mark : ShardMarks.decode(stored).bySubject().values())
        bytes.merge(mark.account(), mark.bytes(), Long::sum);
    }
    return Collections.unmodifiableMap(bytes);
  }

  private void tick() {
    home.onNextBeat(TICK_MILLIS, this::tick);
    if (calls == null) calls = new CallBatches(storage, home);
    calls.save();
    if (!isInRound && catalog.isInTouch() && home.nowMillis() >= nextRoundMillis) round(calls);
  }

  private void round(CallBatches batches) {
    long nodes = catalog.topology().members().size();
    long restMillis =
        Math.max(
            nodes * nodes * MILLIS_PER_PAIR_OF_NODES,
            tables.queues.sorted().size() * MILLIS_PER_QUEUE);
    nextRoundMillis = home.nowMillis() + Math.min(restMillis, LONGEST_REST_MILLIS);
    isInRound = true;
    long asOf = catalog.revision();
    shards.read(readings -> {
      Job<Boolean> job = Job.detached(home);
      job.whenOver(() -> isInRound = false);
      write(job, asOf, batches, readings);
    });
  }

  /** The next round makes up for one that fails, or loses a race. */
  private void write(
      Job<Boolean> job, long asOf, CallBatches batches, List<ShardReader.Readings> readings) {
    var counts = new UsageSheet();
    var edits = new ArrayList<Edit>();
    var due = batches.dueAfter(writtenBatch());
    var late =
        new TreeMap<UsageBook.Payer, UsageSheet>(
            comparingLong(UsageBook.Payer::account).thenComparing(UsageBook.Payer::tenant));
    for (var batch : due.values()) rows.sort(batch.counts(), batch.tenants(), counts, late);
    late.forEach(
        (payer, sheet) -> edits.addAll(rows.addingToDays(payer.account(), payer.tenant(), sheet)));
    if (!due.isEmpty()) edits.add(tables.usageBatches.put(self, due.lastKey()));
    // Shards keep their own counts, so they can wait until it is known which hour this is.
    boolean isDated = home.clusterClock().isDateSure() || catalog.decidesAlone();
    var rests =
        readings.stream()
            .filter(_ -> isDated)
            .map(each -> advance(each, asOf, counts, edits))
            .toList();
    edits.addAll(rows.adding(self, counts));
    LongConsumer end =
        revision -> {
          if (revision != 0) rests.forEach(Runnable::run);
          job.succeed(true);
        };
    if (edits.isEmpty()) end.accept(asOf);
    else catalog.write(job, asOf, edits, end);
  }

  /** Gives what lets the shard rest, once the edits are made. */
  private Runnable advance(
      ShardReader.Readings readings, long asOf, UsageSheet counts, List<Edit> edits) {
    var stored = tables.usageMarks.get(readings.shard());
    var former = stored == null ? null : ShardMarks.decode(stored);
    var found = new UsageSheet();
    long nowSeconds = home.wallMillis() / 1000;
    var next = ShardMarks.advance(former, readings.subjects(), asOf, nowSeconds, found);
    var ended = readings.subjects().stream().filter(ShardMarks.Reading::isFinal).toList();
    if (found.size() > 0
        || !ended.isEmpty()
        || !next.bySubject().equals(former == null ? Map.of() : former.bySubject())) {
      counts.addAll(found);
      edits.add(tables.usageMarks.put(readings.shard(), next.toBytes()));
      ended.forEach(each -> edits.add(tables.deletedParts.remove(each.subject())));
    }
    return () -> shards.rest(readings, next.holdsBytes());
  }

  private long writtenBatch() {
    return Objects.requireNonNullElse(tables.usageBatches.get(self), 0L);
  }
}
