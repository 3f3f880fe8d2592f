package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.api.LastUse;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.cluster.catalog.Table.Codec;
import com.tidewell.tideq.cluster.placement.Placement;
import com.tidewell.tideq.cluster.placement.Weight;
import java.util.List;
import java.util.NavigableMap;

/**
 * All that the catalog holds. A table's number is the first byte of its keys, and never changes.
 * Earlier releases used 42.
 */
public final class Tables {
  private static final Codec<String> TEXT = new Codec<>(Encoder::text, Decoder::text);
  private static final Codec<Long> NUMBER = new Codec<>(Encoder::number, Decoder::number);
  private static final Codec<Bytes> RAW = new Codec<>(Encoder::raw, in -> in.rest().compact());
  private static final Codec<Integer> ID =
      new Codec<>((out, id) -> out.signed(id), in -> Math.toIntExact(in.signed()));

  /** Each tenant's account, by the tenant's name. A row is written once, as its tenant is made. */
  public final Table<String, Long> tenants = new Table<>(1, TEXT, NUMBER).keepingRevisions();

  public final Table<Long, Tenant> accounts =
      new Table<>(2, NUMBER, new Codec<Tenant>(Encoder::value, Tenant::decode)).keepingRevisions();

  public final Table<String, TenantKey> keys =
      new Table<>(3, TEXT, new Codec<>(Encoder::value, TenantKey::decode));

  public final Table<QueueName, QueueEntry> queues =
      new Table<>(
          4, new Codec<>(Encoder::value, QueueName::decode), Encoder::value, QueueEntry::decode);

  /** The nodes that joined later, and the founders whose role has changed. */
  public final Table<Integer, Member> members =
      new Table<>(5, ID, new Codec<>(Encoder::value, Member::decode)).keepingRevisions();

  /** The shards that have ever left their first placement. An entry is never removed. */
  public final Table<Integer, Placement> placements =
      new Table<>(6, ID, new Codec<Placement>(Encoder::value, Placement::decode))
          .keepingRevisions();

  /**
   * For a shard whose loss an earlier release accepted, the revision of that write. The value
   * written is unused.
   */
  public final Table<Integer, Long> losses =
      new Table<>(7, ID, Encoder::number, (_, revision) -> revision);

  /** By group, the latest era that a survivor has begun, for replicas that have not met it. */
  public final Table<Integer, Long> eras = new Table<>(41, ID, NUMBER);

  /** By shard, the number that its latest acceptance of a loss took, whether or not that ended. */
  public final Table<Integer, Long> lossNumbers = new Table<>(43, ID, NUMBER);

  /** By the subject that is being copied after such a loss. */
  public final Table<Long, Salvage> salvages =
      new Table<>(8, NUMBER, Encoder::value, Salvage::decode);

  /** The same rows, kept for good, since moves and dead letters may name an old subject. */
  public final Table<Long, Salvage> heirs =
      new Table<>(40, NUMBER, Encoder::value, Salvage::decode);

  /** By an heir that a second loss closed while it was being filled, the subject that fills it. */
  public final Table<Long, Long> refills = new Table<>(42, NUMBER, NUMBER);

  /**
   * The stretches of revisions whose writes a loss of the catalog may have taken: by the last
   * revision of each, the one before its first.
   */
  public final Table<Long, Long> gaps = new Table<>(50, NUMBER, NUMBER);

  /** No account. Its row in {@link #bequests} has the number of the latest loss under version 9. */
  public static final long BEQUESTS_SINCE = 0;

  /** From version 9: by account, the other accounts whose orphans an operator has given it. */
  public final Table<Long, List<Long>> bequests =
      new Table<>(
          51,
          NUMBER,
          new Codec<List<Long>>(
              (out, accounts) -> out.list(accounts, (to, each) -> to.number(each)),
              in -> List.copyOf(in.list(Decoder::number))));

  /** The shards that have ever weighed other than the average. */
  public final Table<Integer, Weight> weights =
      new Table<>(10, ID, new Codec<>(Encoder::value, Weight::decode));

  /** From version 9: by node, its percent in the {@code Capacities}, unless that is full. */
  public final Table<Integer, Integer> capacities = new Table<>(32, ID, ID);

  /** From version 9, by the ID of a tenant's key. A row may outlast its key for a moment. */
  public final Table<String, LastUse> lastUses =
      new Table<>(70, TEXT, new Codec<>(Encoder::value, LastUse::decode));

  /** From version 9, like the next four: by bucket of accounts and node, their latest usage. */
  public final Table<Long, Bytes> openUsage = new Table<>(71, NUMBER, RAW);

  /** By node, the number of its last batch of calls that is in the usage. */
  public final Table<Integer, Long> usageBatches = new Table<>(72, ID, NUMBER);

  /** By shard, how far its subjects are in the usage. */
  public final Table<Integer, Bytes> usageMarks = new Table<>(73, ID, RAW);

  /** By subject, the parts of deleted queues whose last messages are not yet. */
  public final Table<Long, DeletedPart> deletedParts =
      new Table<>(74, NUMBER, new Codec<>(Encoder::value, DeletedPart::decode));

  /** The first byte of the keys of earlier days' usage. No node has those on its heap. */
  public static final int USAGE_DAYS = 75;

  /** From version 9: by account, the seconds until a suspended tenant is destroyed. */
  public final Table<Long, Long> graces = new Table<>(76, NUMBER, NUMBER);

  /** From version 9: by account, the seconds until a destroyed tenant's usage is dropped. */
  public final Table<Long, Long> usageEnds = new Table<>(77, NUMBER, NUMBER);

  public final Table<String, TenantKey> adminKeys =
      new Table<>(9, TEXT, new Codec<>(Encoder::value, TenantKey::decode));

  /** By alias, the ID of the master key for new messages. The keys are in no table. */
  public final Table<String, Integer> masterKeys = new Table<>(60, TEXT, ID);

  /** The only key of {@link #backup}. */
  public static final int BACKUP_KEY = 0;

  /** From version 9: where messages are backed up, in the sealed form of the backup module. */
  public final Table<Integer, Bytes> backup = new Table<>(80, ID, RAW);

  /** By node, the bytes that it has for the catalog. */
  final Table<Integer, Long> budgets = new Table<>(20, ID, NUMBER);

  /** Notes of the latest calls that made changes, in a fixed number of short rows. */
  public final Table<Integer, Bytes> recentCalls = new Table<>(14, ID, RAW).keepingRevisions();

  /**
   * The notes that have left those rows. Its number is the lower, so a write shows a new page
   * before the row that lacks its notes.
   */
  public final Table<NotePageKey, Bytes> notePages =
      new Table<>(13, new Codec<>(Encoder::value, NotePageKey::decode), RAW);

  /** By account, about how many parts of deleted queues have left their markers on shards. */
  public final Table<Long, Long> markers = new Table<>(21, NUMBER, NUMBER);

  /** By account, about what each tenant with a quota of stored bytes holds. */
  public final Table<Long, StoredBytes> storedBytes =
      new Table<>(22, NUMBER, new Codec<>(Encoder::value, StoredBytes::decode));

  /** By node, the cell that it is in. Empty while the cluster is one cell. */
  public final Table<Integer, Integer> cells = new Table<>(30, ID, ID);

  /** The key of the only row of {@link #addedShards}, which so shows whole or not at all. */
  public static final int ALL_ADDED = 0;

  /** From version 9: the shards that came after the founding, in order. */
  public final Table<Integer, List<Addition>> addedShards =
      new Table<>(
          31,
          ID,
          new Codec<List<Addition>>(Encoder::list, in -> List.copyOf(in.list(Addition::decode))));

  private final List<Table<?, ?>> all =
      List.of(
          tenants,
          accounts,
          keys,
          queues,
          members,
          placements,
          losses,
          lossNumbers,
          eras,
          budgets,
          salvages,
          heirs,
          refills,
          adminKeys,
          masterKeys,
          lastUses,
          openUsage,
          usageBatches,
          usageMarks,
          deletedParts,
          graces,
          usageEnds,
          recentCalls,
          notePages,
          markers,
          storedBytes,
          cells,
          capacities,
          addedShards,
          gaps,
          bequests,
          backup,
          weights);

  Tables() {
    Invariant.check(
        all.stream().map(Table::number).distinct().count() == all.size(),
        "two tables share a number");
  }

  /** The account's queues whose names sort after that one. */
  public NavigableMap<QueueName, QueueEntry> queuesOf(long account, String afterName) {
    return queues
        .sorted()
        .subMap(new QueueName(account, afterName), false, new QueueName(account + 1, ""), false);
  }

  /** An entry of a table that only a newer build knows is skipped. */
  void show(CatalogEntry entry) {
    for (var table : all) {
      if (table.holds(entry)) table.show(entry);
    }
  }
}
