package com.tidewell.tideq.cluster.directory;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.usage.Counts;
import com.tidewell.tideq.api.usage.HourOfUse;
import com.tidewell.tideq.api.usage.UsageBook;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.Edit;
import com.tidewell.tideq.cluster.catalog.PeriodicTask;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Usage as the catalog has it. A node adds to open rows of its own, so that nodes do not contend.
 * The catalog's leader moves past hours from those to a row for each tenant and day, which lies
 * only in the pages.
 *
 * <p>Invariant: <b>a count is in just one row.</b> Each move is one write. An open row has only
 * counts of each account's latest tenant, and a day's row names its own. It belongs to the home
 * loop.
 */
public final class UsageRows {
  /**
   * Besides the day under way. They are dropped by their number and not their age, so a clock that
   * jumps destroys none.
   */
  private static final int KEPT_DAYS = 45;

  /** Those of a destroyed tenant, whose days no new ones push out. */
  static final long KEPT_SECONDS = KEPT_DAYS * 86_400L;

  /** A tenant's reading decodes, and one write moves, only so much of the open rows. */
  private static final int BUCKETS = 32;

  private static final int HOURS_A_DAY = 24;

  /** By then nearly every node has added its share of an hour, so one write moves it all. */
  private static final long SETTLING_SECONDS = 20 * 60;

  private record Day(long account, String tenant, long number) {
    static Bytes prefixOf(long account) {
      return new Encoder(12).u8(Tables.USAGE_DAYS).number(account).toBytes();
    }

    static Day decode(Bytes key) {
      var in = new Decoder(key.slice(1, key.length() - 1));
      return new Day(in.number(), in.text(), in.number());
    }

    Bytes key() {
      return new Encoder(48).raw(prefixOf(account)).text(tenant).number(number).toBytes();
    }
  }

  private final Catalog catalog;
  private final Tables tables;

  public UsageRows(Catalog catalog) {
    this.catalog = catalog;
    tables = catalog.tables();
  }

  /** The edits that add the counts to that node's open rows. */
  public List<Edit> adding(int node, UsageSheet counts) {
    var rows = new TreeMap<Long, UsageSheet>();
    counts.cells.forEach((cell, each) ->
        rows.computeIfAbsent(
                keyOf(bucketOf(cell.account()), node),
                key -> UsageSheet.of(tables.openUsage.get(key)))
            .add(cell.account(), cell.hour(), each));
    return tables.openUsage.putAll(Maps.transformValues(rows, UsageSheet::toBytes));
  }

  /**
   * Parts a node's counts into those for its open rows, and those of tenants whose account has
   * passed on.
   *
   * @param tenants by account, whose counts they are, if that is known
   */
  public void sort(
      UsageSheet counts,
      Map<Long, String> tenants,
      UsageSheet open,
      Map<UsageBook.Payer, UsageSheet> late) {
    counts.cells.forEach((cell, each) -> {
      String latest = nameOf(cell.account());
      String tenant = tenants.getOrDefault(cell.account(), latest);
      var sheet =
          tenant.equals(latest)
              ? open
              : late.computeIfAbsent(
                  new UsageBook.Payer(cell.account(), tenant), _ -> new UsageSheet());
      sheet.add(cell.account(), cell.hour(), each);
    });
  }

  /**
   * Gives the edits that must go with that tenant's taking its account, as of a revision from
   * before this call. They close the hours of a last tenant with another name. It may be called on
   * any loop.
   */
  void handOver(Job<?> job, Tenant heir, Consumer<List<Edit>> next) {
    long account = heir.account();
    String former = nameOf(account);
    if (former.isEmpty() || former.equals(heir.name())) {
      next.accept(List.of());
      return;
    }
    catalog.atHome(
        job,
        () -> {
          var edits = new ArrayList<Edit>();
          var closed = new UsageSheet();
          openRows(bucketOf(account))
              .forEach((key, row) ->
                  take(key, row, cell -> cell.account() == account, _ -> closed, edits));
          edits.addAll(addingToDays(account, former, closed));
          // So that it conflicts with the calls of a node which has not heard of the heir.
          for (var member : catalog.topology().members()) {
            long batch = Objects.requireNonNullElse(tables.usageBatches.get(member.id()), 0L);
            edits.add(tables.usageBatches.put(member.id(), batch));
          }
          job.resume(() -> next.accept(edits));
        });
  }

  /** By name and hour. */
  public List<HourOfUse> of(long account) {
    var byName = new TreeMap<String, UsageSheet>();
    catalog
        .startingWith(Day.prefixOf(account))
        .forEach((key, value) ->
            byName
                .computeIfAbsent(Day.decode(key).tenant, _ -> new UsageSheet())
                .addAll(UsageSheet.of(value)));
    var open = byName.computeIfAbsent(nameOf(account), _ -> new UsageSheet());
    for (var row : openRows(bucketOf(account)).values()) {
      UsageSheet.of(row)
          .cells
          .forEach((cell, counts) -> {
            if (cell.account() == account) open.add(account, cell.hour(), counts);
          });
    }
    var rows = new ArrayList<HourOfUse>();
    byName.forEach((name, sheet) ->
        sheet.cells.forEach(
            (cell, counts) -> rows.add(new HourOfUse(name, account, cell.hour(), counts))));
    return rows;
  }

  /** The edits that raise the tenant's hours to those of a backup. */
  List<Edit> raising(Tenant tenant, List<HourOfUse> saved) {
    var present = new HashMap<Long, Counts>();
    for (var row : of(tenant.account())) {
      if (row.tenant().equals(tenant.name())) present.put(row.hour(), row.counts());
    }
    var missing = new UsageSheet();
    for (var row : saved)
      missing.add(
          tenant.account(),
          row.hour(),
          row.counts().beyond(present.getOrDefault(row.hour(), Counts.NONE)));
    return addingToDays(tenant.account(), tenant.name(), missing);
  }

  /** Ends a row of {@link Tables#usageEnds}. An account that is in use again keeps its days. */
  public void drop(Job<Boolean> job, long account, long asOf) {
    var edits = new ArrayList<>(List.of(tables.usageEnds.remove(account)));
    var tenant = tables.accounts.get(account);
    if (tenant != null && tenant.state() == Tenant.State.REMOVED) {
      // So that it conflicts with a new tenant of that account.
      edits.add(tables.accounts.put(account, tenant));
      for (var day : catalog.startingWith(Day.prefixOf(account)).keySet())
        edits.add(new Edit(day, Bytes.EMPTY));
    }
    catalog.write(job, asOf, edits, _ -> job.succeed(true));
  }

  /** For the first bucket that has a past hour in an open row. */
  public Stream<PeriodicTask.Task<Boolean>> closings(long wallSeconds) {
    long openFrom = (wallSeconds - SETTLING_SECONDS) / HourOfUse.SECONDS;
    return IntStream.range(0, BUCKETS)
        .filter(bucket ->
            openRows(bucket).values().stream()
                .anyMatch(row -> UsageSheet.firstHourOf(row) < openFrom))
        .limit(1)
        .mapToObj(
            bucket -> new PeriodicTask.Task<>(bucket, true, job -> close(job, bucket, openFrom)));
  }

  private void close(Job<Boolean> job, int bucket, long openFrom) {
    long asOf = catalog.revision();
    var edits = new ArrayList<Edit>();
    var past = new TreeMap<Long, UsageSheet>();
    openRows(bucket)
        .forEach((key, row) -> {
          if (UsageSheet.firstHourOf(row) >= openFrom) return;
          take(
              key,
              row,
              cell -> cell.hour() < openFrom,
              account -> past.computeIfAbsent(account, _ -> new UsageSheet()),
              edits);
        });
    closeEach(job, past, edits, () -> catalog.write(job, asOf, edits, _ -> job.succeed(true)));
  }

  /** Moves those of an open row's cells to their accounts' sheets. */
  private void take(
      long key,
      Bytes row,
      Predicate<UsageSheet.Cell> isTaken,
      LongFunction<UsageSheet> sheetOf,
      List<Edit> edits) {
    var whole = UsageSheet.of(row);
    var left = new UsageSheet();
    whole.cells.forEach((cell, counts) ->
        (isTaken.test(cell) ? sheetOf.apply(cell.account()) : left)
            .add(cell.account(), cell.hour(), counts));
    if (left.size() == whole.size()) return;
    edits.add(
        left.size() == 0
            ? tables.openUsage.remove(key)
            : tables.openUsage.put(key, left.toBytes()));
  }

  /** An account at a time, since each takes a read of the pages. */
  private void closeEach(
      Job<?> job, NavigableMap<Long, UsageSheet> past, List<Edit> edits, Runnable next) {
    var first = past.pollFirstEntry();
    if (first == null) {
      next.run();
      return;
    }
    edits.addAll(addingToDays(first.getKey(), nameOf(first.getKey()), first.getValue()));
    catalog.atHome(job, () -> closeEach(job, past, edits, next));
  }

  public List<Edit> addingToDays(long account, String tenant, UsageSheet counts) {
    var stored = catalog.startingWith(Day.prefixOf(account));
    var changed = new TreeMap<Bytes, UsageSheet>();
    counts.cells.forEach((cell, each) ->
        changed
            .computeIfAbsent(
                new Day(account, tenant, cell.hour() / HOURS_A_DAY).key(),
                key -> UsageSheet.of(stored.get(key)))
            .add(account, cell.hour(), each));
    var edits = new ArrayList<Edit>();
    Sets.union(stored.keySet(), changed.keySet()).stream()
        .sorted(Comparator.comparingLong(key -> -Day.decode(key).number))
        .skip(KEPT_DAYS + 1L)
        .toList()
        .forEach(old -> {
          changed.remove(old);
          if (stored.containsKey(old)) edits.add(new Edit(old, Bytes.EMPTY));
        });
    changed.forEach((key, sheet) -> edits.add(new Edit(key, sheet.toBytes())));
    return edits;
  }

  private String nameOf(long account) {
    var tenant = tables.accounts.get(account);
    return tenant == null ? "" : tenant.name();
  }

  private SortedMap<Long, Bytes> openRows(int bucket) {
    return tables.openUsage.sorted().subMap(keyOf(bucket, 0), keyOf(bucket + 1, 0));
  }

  private static int bucketOf(long account) {
    return Hashing.consistentHash(account, BUCKETS);
  }

  private static long keyOf(int bucket, int node) {
    return (long) bucket << Integer.SIZE | node;
  }
}
