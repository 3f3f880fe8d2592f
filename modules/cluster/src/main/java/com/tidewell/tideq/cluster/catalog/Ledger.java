package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.FairShare;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What each owner holds in the catalog. Queues belong to their account, and tenants and keys to the
 * operators. The other tables are not charged, since no client can make them grow without bound.
 *
 * <p>A queue's phase and numbers cost nothing, so a change that has begun can always be finished.
 * These rules decide what a committed write does: a change to them needs a new kind of command.
 */
final class Ledger {
  /** No account has this number. */
  static final long OPERATORS = -1;

  /** So much is theirs even in a catalog that is over its limit, where keys must still rotate. */
  private static final int OPERATORS_DIVISOR = 16;

  /** What one entry holds, or several of one owner. A difference may be negative. */
  record Charge(long owner, long entries, long parts, long textBytes) {
    static Charge none(long owner) {
      return new Charge(owner, 0, 0, 0);
    }

    static Charge of(QueueEntry entry) {
      var queue = entry.queue();
      long textBytes = queue.name().length() + queue.settings().textBytes();
      return new Charge(queue.account(), 1, queue.parts().size(), textBytes);
    }

    Charge plus(Charge other) {
      return new Charge(
          owner, entries + other.entries, parts + other.parts, textBytes + other.textBytes);
    }

    Charge negated() {
      return new Charge(owner, -entries, -parts, -textBytes);
    }

    long bytes(Allowance allowance) {
      return entries * allowance.entryBytes() + parts * allowance.partBytes() + textBytes;
    }
  }

  /** Empty: they only say which table an entry is of. */
  private final Tables tables = new Tables();

  private final Map<Long, Charge> byOwner = new HashMap<>();
  private Charge total = Charge.none(OPERATORS);

  /** What it costs to put one entry in the place of another. Null if neither is charged. */
  @Nullable Charge difference(@Nullable CatalogEntry before, @Nullable CatalogEntry after) {
    var refund = chargeFor(before);
    var charge = chargeFor(after);
    if (refund == null) return charge;
    return charge == null ? refund.negated() : charge.plus(refund.negated());
  }

  void replace(@Nullable CatalogEntry before, @Nullable CatalogEntry after) {
    var charge = difference(before, after);
    if (charge == null) return;
    total = total.plus(charge);
    if (byOwner.merge(charge.owner, charge, Charge::plus).entries == 0)
      byOwner.remove(charge.owner);
  }

  long entriesOf(long owner) {
    return byOwner.getOrDefault(owner, Charge.none(owner)).entries;
  }

  long usedBytes(Allowance allowance) {
    return total.bytes(allowance);
  }

  boolean hasRoomFor(Charge growth, Allowance allowance) {
    long held = growth.plus(byOwner.getOrDefault(growth.owner, Charge.none(0))).bytes(allowance);
    long used = growth.plus(total).bytes(allowance);
    long limit = allowance.limitBytes();
    return growth.owner == OPERATORS
        ? used <= limit || held <= limit / OPERATORS_DIVISOR
        : FairShare.admits(held, used, limit);
  }

  private @Nullable Charge chargeFor(@Nullable CatalogEntry entry) {
    if (entry == null || entry.isRemoval()) return null;
    if (tables.queues.holds(entry))
      return Charge.of(QueueEntry.decode(new Decoder(entry.value()), entry.revision()));
    // Its name is paid for in the table of names, so that its state and quotas can always change.
    if (tables.accounts.holds(entry)) return new Charge(OPERATORS, 1, 0, 0);
    return Stream.of(tables.tenants, tables.keys, tables.adminKeys)
            .anyMatch(table -> table.holds(entry))
        ? new Charge(OPERATORS, 1, 0, entry.sizeBytes())
        : null;
  }
}
