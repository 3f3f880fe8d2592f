package com.tidewell.tideq.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.tidewell.tideq.api.usage.Counts;
import com.tidewell.tideq.api.usage.UsageBook;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Adds up what it is given. */
final class FakeUsage implements UsageBook {
  final Map<Long, Counts> added = new HashMap<>();

  @Override
  public CompletableFuture<?> add(Map<Payer, Counts> counted) {
    counted.forEach((payer, counts) -> added.merge(payer.account(), counts, Counts::plus));
    return completedFuture(true);
  }

  @Override
  public CompletableFuture<Page> read(
      @Nullable String tenant, long afterAccount, long fromHour, long toHour) {
    throw new UnsupportedOperationException("rows need a real catalog");
  }

  @Override
  public Map<Long, Long> storedBytes() {
    return Map.of();
  }
}
