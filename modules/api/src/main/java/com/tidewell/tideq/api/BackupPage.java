package com.tidewell.tideq.api;

import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.api.usage.Counts;
import com.tidewell.tideq.api.usage.HourOfUse;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of the catalog's tenants or queues. It is kept in operators' files, so it has a format
 * version.
 *
 * @param revision that of the catalog when it was read
 * @param place null in the backups of older builds
 * @param masterKeys by alias, the IDs of the keys in use. Only the first page has any.
 */
public record BackupPage(
    long revision,
    List<SavedTenant> tenants,
    List<SavedQueue> queues,
    @Nullable Place place,
    SortedMap<String, Integer> masterKeys)
    implements Encodable {
  public static final int LAST_STAGE = 2;

  private static final int FORMAT = 1;

  /** From version 9. Its tenants are followed by their usage. */
  private static final int FORMAT_WITH_USAGE = 2;

  public BackupPage(long revision, List<SavedTenant> tenants, List<SavedQueue> queues) {
    this(revision, tenants, queues, null, new TreeMap<>());
  }

  /** Each page begins where the one before ends. The first start and the last end are empty. */
  public record Place(String start, String end) {}

  /** The keys are sealed, as in the catalog. */
  public record SavedTenant(Tenant tenant, List<TenantKey> keys, List<HourOfUse> usage) {
    public SavedTenant(Tenant tenant, List<TenantKey> keys) {
      this(tenant, keys, List.of());
    }

    void encode(Encoder out, boolean withUsage) {
      out.value(tenant).list(keys);
      if (withUsage) out.list(usage, (to, row) -> to.number(row.hour()).value(row.counts()));
    }

    static SavedTenant decode(Decoder in, boolean withUsage) {
      var tenant = Tenant.decode(in);
      return new SavedTenant(
          tenant,
          in.list(TenantKey::decode),
          withUsage
              ? in.list(from ->
                  new HourOfUse(
                      tenant.name(), tenant.account(), from.number(), Counts.decode(from)))
              : List.of());
    }
  }

  /** It has the name of its tenant too, since an account's number can pass to another. */
  public record SavedQueue(String tenant, Queue queue) implements Encodable {
    /** Dead-letter queues come back before their sources, and all queues before the topics. */
    public int stage() {
      if (Topics.isTopic(queue.name())) return LAST_STAGE;
      return queue.settings().rules().deadLetter() == null ? 0 : 1;
    }

    @Override
    public void encode(Encoder out) {
      out.text(tenant).value(queue);
    }

    static SavedQueue decode(Decoder in) {
      return new SavedQueue(in.text(), Queue.decode(in));
    }
  }

  /**
   * That tenant's share of the page, or all of it for an empty name. Any tenant needs the master
   * keys.
   */
  public BackupPage of(String tenant) {
    if (tenant.isEmpty()) return this;
    return new BackupPage(
        revision,
        tenants.stream().filter(saved -> saved.tenant.name().equals(tenant)).toList(),
        queues.stream().filter(saved -> saved.tenant.equals(tenant)).toList(),
        place,
        masterKeys);
  }

  /**
   * What that {@linkplain SavedQueue#stage stage} restores. The tenants and master keys are in the
   * first.
   */
  public BackupPage inStage(int stage) {
    var due = queues.stream().filter(saved -> saved.stage() == stage).toList();
    return stage == 0 ? withQueues(due) : new BackupPage(revision, List.of(), due).at(place);
  }

  public BackupPage at(@Nullable Place where) {
    return new BackupPage(revision, tenants, queues, where, masterKeys);
  }

  public BackupPage withQueues(List<SavedQueue> some) {
    return new BackupPage(revision, tenants, some, place, masterKeys);
  }

  public BackupPage withMasterKeys(SortedMap<String, Integer> inUse) {
    return new BackupPage(revision, tenants, queues, place, inUse);
  }

  public BackupPage withKeys(UnaryOperator<TenantKey> change) {
    var changed =
        tenants.stream()
            .map(saved ->
                new SavedTenant(
                    saved.tenant, saved.keys.stream().map(change).toList(), saved.usage));
    return new BackupPage(revision, changed.toList(), queues, place, masterKeys);
  }

  @Override
  public void encode(Encoder out) {
    boolean withUsage =
        tenants.stream().anyMatch(saved -> !saved.usage.isEmpty() || saved.tenant.needsVersion9());
    out.number(withUsage ? FORMAT_WITH_USAGE : FORMAT).number(revision);
    out.list(tenants, (to, saved) -> saved.encode(to, withUsage)).list(queues);
    if (place == null) return;
    out.text(place.start).text(place.end);
    masterKeys.forEach((alias, id) -> out.text(alias).fixed32(id));
  }

  public static BackupPage decode(Decoder in) {
    long format = in.number();
    if (format != FORMAT && format != FORMAT_WITH_USAGE)
      throw new MalformedException("a backup of format " + format + " needs a newer build");
    var page =
        new BackupPage(
            in.number(),
            in.list(from -> SavedTenant.decode(from, format == FORMAT_WITH_USAGE)),
            in.list(SavedQueue::decode));
    if (in.remaining() == 0) return page;
    var place = new Place(in.text(), in.text());
    var masterKeys = new TreeMap<String, Integer>();
    while (in.remaining() > 0) masterKeys.put(in.text(), in.fixed32());
    return page.at(place).withMasterKeys(masterKeys);
  }
}
