package com.tidewell.tideq.api.usage;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tenants' usage by the hour, from one loop. */
public interface UsageBook {
  /**
   * The rows of some whole accounts, by account, name and hour.
   *
   * @param nextAfter the account after which the next page begins, if there is one
   */
  record Page(List<HourOfUse> rows, OptionalLong nextAfter) {}

  /** An account passes from one tenant to another, so its ID alone names nobody. */
  record Payer(long account, String tenant) {}

  /**
   * Takes what this loop has counted since it last did. It ends once the next checkpoint would have
   * that.
   */
  CompletableFuture<?> add(Map<Payer, Counts> counted);

  /**
   * What the catalog has of the hours from the first up to the second, for the accounts after that
   * one.
   *
   * @param tenant null for all, or else the only name that is wanted
   */
  CompletableFuture<Page> read(
      @Nullable String tenant, long afterAccount, long fromHour, long toHour);

  /** By account, as of the shards' latest readings in this node's copy. */
  Map<Long, Long> storedBytes();
}
