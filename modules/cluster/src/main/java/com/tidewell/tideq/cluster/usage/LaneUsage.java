package com.tidewell.tideq.cluster.usage;

import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.usage.Counts;
import com.tidewell.tideq.api.usage.HourOfUse;
import com.tidewell.tideq.api.usage.UsageBook;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.directory.UsageRows;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The usage, for one loop. */
final class LaneUsage implements UsageBook {
  /** A page ends with the account that brings it to either. */
  private static final int PAGE_ROWS = 1_000;

  private static final int PAGE_ACCOUNTS = 256;

  private record Wanted(@Nullable String tenant, long fromHour, long toHour) {
    boolean covers(HourOfUse row) {
      return (tenant == null || tenant.equals(row.tenant()))
          && row.hour() >= fromHour
          && row.hour() < toHour;
    }
  }

  private final Loop loop;
  private final Loop home;
  private final Catalog catalog;
  private final UsageMeter meter;
  private final UsageRows rows;

  LaneUsage(Loop loop, Loop home, Catalog catalog, UsageMeter meter) {
    this.loop = loop;
    this.home = home;
    this.catalog = catalog;
    this.meter = meter;
    rows = new UsageRows(catalog);
  }

  @Override
  public CompletableFuture<?> add(Map<Payer, Counts> counted) {
    var added = new CompletableFuture<Boolean>();
    home.execute(() -> {
      meter.add(counted);
      added.complete(true);
    });
    return added;
  }

  @Override
  public CompletableFuture<Page> read(
      @Nullable String tenant, long afterAccount, long fromHour, long toHour) {
    var wanted = new Wanted(tenant, fromHour, toHour);
    return Job.start(
        loop,
        job -> {
          var accounts =
              catalog.tables().accounts.sorted().tailMap(afterAccount, false).values().stream()
                  .filter(each -> tenant == null || mayHaveUsageOf(tenant, each))
                  .map(Tenant::account)
                  .limit(PAGE_ACCOUNTS)
                  .toList();
          readFrom(job, wanted, accounts, 0, new ArrayList<>());
        });
  }

  /** An account may have passed to another name since its tenant was destroyed. */
  private boolean mayHaveUsageOf(String name, Tenant holder) {
    return name.equals(holder.name()) || catalog.tables().usageEnds.get(holder.account()) != null;
  }

  /** An account in each turn of the home loop. */
  private void readFrom(
      Job<Page> job, Wanted wanted, List<Long> accounts, int index, List<HourOfUse> found) {
    if (index == accounts.size() || found.size() >= PAGE_ROWS) {
      boolean isLast = index == accounts.size() && index < PAGE_ACCOUNTS;
      job.resume(() ->
          job.succeed(
              new Page(
                  found,
                  isLast ? OptionalLong.empty() : OptionalLong.of(accounts.get(index - 1)))));
      return;
    }
    catalog.atHome(
        job,
        () -> {
          rows.of(accounts.get(index)).stream().filter(wanted::covers).forEach(found::add);
          readFrom(job, wanted, accounts, index + 1, found);
        });
  }

  @Override
  public Map<Long, Long> storedBytes() {
    return meter.storedBytes();
  }
}
