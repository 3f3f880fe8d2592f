package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.cluster.placement.Placement;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Works out the {@link Allowance} for this node's writes. Every node holds the whole catalog, so
 * each states its budget there, and the smallest counts. It belongs to the home loop.
 */
final class CatalogBudget {
  /**
   * This and 1,280 for a part are rounded up from a heap of 30,000 queues: see
   * journal/the-catalogs-budget.md.
   */
  private static final int ENTRY_BYTES = 768;

  /** A part may always have one long poll. It waits on one replica of three, and each pays. */
  private static final int FIRST_POLL_BYTES = 256;

  private static final int PART_BYTES = 1280 + FIRST_POLL_BYTES;

  /** A node may hold twice the average number of parts. */
  private static final int UNEVENNESS = 2;

  private final int self;
  private final long ownBytes;
  private final Tables tables;
  private final Topology topology;
  private final NoteBudget notes;
  private @Nullable Allowance allowance;

  /**
   * The {@link Ledger}'s total as this node's copy shows it, but for the text of keys and names.
   */
  private Ledger.Charge shown = Ledger.Charge.none(0);

  CatalogBudget(int self, long ownBytes, Tables tables, Topology topology) {
    this.self = self;
    this.ownBytes = ownBytes;
    this.tables = tables;
    this.topology = topology;
    tables.budgets.listen((_, _, _) -> allowance = null);
    tables.members.listen((_, _, _) -> allowance = null);
    notes = new NoteBudget(ownBytes);
    count(tables.queues, Ledger.Charge::of);
    for (var table : List.of(tables.accounts, tables.tenants, tables.keys, tables.adminKeys))
      count(table, _ -> new Ledger.Charge(0, 1, 0, 0));
  }

  private <V> void count(Table<?, V> table, Function<V, Ledger.Charge> chargeOf) {
    table.listen((_, before, after) -> {
      if (before != null) shown = shown.plus(chargeOf.apply(before).negated());
      if (after != null) shown = shown.plus(chargeOf.apply(after));
    });
  }

  NoteBudget notes() {
    return notes;
  }

  /** Tells the notes what the entries leave them. */
  void measure() {
    notes.setRoom(allowance().limitBytes(), shown.bytes(allowance()));
  }

  /** What the notes leave to the entries. */
  Allowance allowanceBesideNotes() {
    var whole = allowance();
    long leftBytes = Math.max(0, whole.limitBytes() - notes.usedBytes());
    return new Allowance(leftBytes, whole.entryBytes(), whole.partBytes());
  }

  Allowance allowance() {
    if (allowance != null) return allowance;
    long limitBytes = ownBytes;
    int hosts = 0;
    for (var member : topology.members()) {
      var stated = tables.budgets.get(member.id());
      if (stated != null && member.id() != self) limitBytes = Math.min(limitBytes, stated);
      if (member.role() == Member.Role.ACTIVE) hosts++;
    }
    int copies = UNEVENNESS * Placement.REPLICAS;
    allowance =
        new Allowance(limitBytes, ENTRY_BYTES, PART_BYTES * copies / Math.max(copies, hosts));
    return allowance;
  }

  /** The edit that states this node's budget, or null if none is needed. */
  @Nullable Edit statement() {
    var stated = tables.budgets.get(self);
    if (stated != null && stated == ownBytes) return null;
    var member = topology.member(self);
    return member == null || member.role() == Member.Role.REMOVED
        ? null
        : tables.budgets.put(self, ownBytes);
  }
}
