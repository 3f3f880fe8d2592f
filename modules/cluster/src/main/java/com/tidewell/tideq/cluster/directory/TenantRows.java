package com.tidewell.tideq.cluster.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.cluster.catalog.Edit;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.retry.ChangeAttempt;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A tenant's rows in the catalog. */
final class TenantRows {
  private final Tables tables;
  private final TenantIndex index;

  TenantRows(Tables tables, TenantIndex index) {
    this.tables = tables;
    this.index = index;
  }

  @Nullable Tenant withAccount(long account) {
    var tenant = tables.accounts.get(account);
    return tenant == null || tenant.state() == Tenant.State.REMOVED ? null : tenant;
  }

  @Nullable Tenant withName(String name) {
    var account = tables.tenants.get(name);
    return account == null ? null : withAccount(account);
  }

  List<TenantKey> keysOf(long account) {
    return index.keyIdsOf(account).stream()
        .flatMap(id -> Stream.ofNullable(tables.keys.get(id)))
        .toList();
  }

  /** It rewrites the tenant's own entry too, which makes racing changes of one tenant conflict. */
  void write(
      Job<?> job,
      long asOf,
      Tenant tenant,
      List<Edit> others,
      ChangeAttempt attempt,
      LongConsumer next) {
    attempt.concerns(tenant.account());
    var edits = new ArrayList<>(others);
    edits.addFirst(tables.accounts.put(tenant.account(), tenant));
    if (tenant.state() != Tenant.State.SUSPENDED && tables.graces.get(tenant.account()) != null)
      edits.add(tables.graces.remove(tenant.account()));
    attempt.write(job, asOf, edits, next);
  }

  /** Its note tells a node that has started since from a key that never was. */
  Edit removal(TenantKey key, ChangeAttempt attempt) {
    attempt.record(endOf(key.id()));
    return tables.keys.remove(key.id());
  }

  static long endOf(String keyId) {
    return Hashing.sha256().hashString("end of key " + keyId, UTF_8).asLong();
  }
}
