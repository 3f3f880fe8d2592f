package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.AdminKeys;
import com.tidewell.tideq.api.Duty;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.Edit;
import com.tidewell.tideq.cluster.catalog.Table;
import com.tidewell.tideq.cluster.retry.ChangeAttempt;
import com.tidewell.tideq.cluster.retry.RecentCalls;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's admin keys, for one loop. Every change rewrites the key that asks for it, so it
 * conflicts with a change that makes that key expire.
 */
final class LaneAdminKeys implements AdminKeys {
  private final Loop loop;
  private final Catalog catalog;
  private final RecentCalls recent;
  private final Table<String, TenantKey> table;

  LaneAdminKeys(Loop loop, Catalog catalog) {
    this.loop = loop;
    this.catalog = catalog;
    recent = new RecentCalls(loop, catalog);
    table = catalog.tables().adminKeys;
  }

  @Override
  public List<TenantKey> known() {
    return List.copyOf(table.sorted().values());
  }

  @Override
  public CompletableFuture<Boolean> awaitCopy() {
    return Job.start(
        loop, job -> catalog.syncUnless(job, catalog::hasCopy, _ -> job.succeed(true)));
  }

  @Override
  public CompletableFuture<List<TenantKey>> list(long pinnedBytes) {
    return Job.startPinning(
        loop, pinnedBytes, job -> catalog.sync(job, () -> job.succeed(known())));
  }

  @Override
  public CompletableFuture<List<TenantKey>> add(
      TenantKey key, TenantKey asking, @Nullable CallStamp call) {
    return change(
        asking,
        call,
        (attempt, keys) -> {
          attempt.makeAnew();
          return keys.contains(key) ? List.of() : List.of(table.put(key.id(), key));
        });
  }

  @Override
  public CompletableFuture<List<TenantKey>> expireOthers(
      TenantKey asking, long expiresSeconds, @Nullable CallStamp call) {
    return change(
        asking,
        call,
        (_, keys) ->
            keys.stream()
                .filter(key -> !key.id().equals(asking.id()))
                .filter(key -> key.expiresSeconds() > expiresSeconds)
                .map(key ->
                    expiresSeconds == TenantKey.AT_ONCE
                        ? table.remove(key.id())
                        : table.put(key.id(), key.expiringBy(expiresSeconds)))
                .toList());
  }

  @Override
  public CompletableFuture<List<TenantKey>> remove(
      String id, TenantKey asking, @Nullable CallStamp call) {
    return change(
        asking,
        call,
        (_, keys) ->
            keys.stream()
                .filter(key -> key.id().equals(id) && key.traits().duty() != Duty.ALL)
                .map(key -> table.remove(key.id()))
                .toList());
  }

  private CompletableFuture<List<TenantKey>> change(
      TenantKey asking,
      @Nullable CallStamp call,
      BiFunction<ChangeAttempt, List<TenantKey>, List<Edit>> editsLeft) {
    return Job.start(
        loop,
        job ->
            recent.attempt(
                job, ACCOUNT, call, (part, attempt) -> change(part, asking, attempt, editsLeft)));
  }

  /** Writes until the table shows the change, so a write whose answer was lost is made once. */
  private void change(
      Job<List<TenantKey>> job,
      TenantKey asking,
      ChangeAttempt attempt,
      BiFunction<ChangeAttempt, List<TenantKey>, List<Edit>> editsLeft) {
    long asOf = catalog.revision();
    var keys = known();
    var stored = keys.isEmpty() ? asking : table.get(asking.id());
    var edits = new ArrayList<>(editsLeft.apply(attempt, keys));
    if (stored == null || stored.expiresSeconds() != TenantKey.NEVER) {
      job.reject("The admin key %s has been replaced. Use the new one.", asking.id());
    } else if (edits.isEmpty() || attempt.hasSucceeded()) {
      job.succeed(keys);
    } else {
      edits.addFirst(table.put(stored.id(), stored));
      attempt.write(job, asOf, edits, _ -> change(job, asking, attempt, editsLeft));
    }
  }
}
