package com.tidewell.tideq.cluster.recovery;

import com.google.common.collect.ImmutableSet;
import com.tidewell.tideq.api.Owner;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.Edit;
import com.tidewell.tideq.cluster.catalog.Tables;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Which tenant an operator has given whose orphans. Their messages stay encrypted for the former
 * account, wherever that tenant moves them.
 */
public record Bequests(Catalog catalog) {
  /** In place of the account of an orphan that names none. */
  private static final long ANY_ACCOUNT = 0;

  private static final List<Long> FIRST_LOSS = List.of(1L);

  /** What is to be written together with the orphan's entry. */
  List<Edit> record(long heir, @Nullable Owner former) {
    long account = former == null ? ANY_ACCOUNT : former.account();
    if (account == heir) return List.of();
    var accounts = ImmutableSet.<Long>builder().addAll(to(heir)).add(account).build().asList();
    return List.of(catalog.tables().bequests.put(heir, accounts));
  }

  /** See {@code Admin#mayHaveInherited}. */
  public boolean mayInclude(long heir, long former, long lossMark) {
    if (!OrphanSearch.mayLackTenant(catalog, former)) return false;
    if (to(heir).contains(former) || to(heir).contains(ANY_ACCOUNT)) return true;
    return !areAllKnown() && (lossMark == 0 || lossMark != lossMark(catalog));
  }

  /** Names the latest loss by the end of its gap. The earliest releases recorded no gaps. */
  public static long lossMark(Catalog catalog) {
    if (!catalog.topology().hasGaps()) return 0;
    var gaps = catalog.tables().gaps.sorted();
    return gaps.isEmpty() ? 1 : gaps.lastKey();
  }

  /** An earlier version recorded none, and a second loss may have taken some. */
  private boolean areAllKnown() {
    return catalog.tables().gaps.sorted().size() == 1
        && to(Tables.BEQUESTS_SINCE).equals(FIRST_LOSS);
  }

  private List<Long> to(long heir) {
    return Objects.requireNonNullElse(catalog.tables().bequests.get(heir), List.of());
  }
}
