package com.tidewell.tideq.backup.restore;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.SavedQueue;
import com.tidewell.tideq.backup.archive.Shelf;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.catalog.CatalogImage;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.placement.Groups;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one cut's catalog says of a wanted queue, and of whoever had its account then.
 *
 * @param entry null unless the queue was there, and the caller's
 * @param creation that of the tenant as the cut has it, or {@link Long#MAX_VALUE} if that is not
 *     the caller
 */
record SavedCatalog(@Nullable QueueEntry entry, long creation) {
  /**
   * A destroyed tenant's name and account may both go to another. One that {@code catalog restore}
   * has brought back is created anew too, but has its old keys. It blocks.
   */
  static SavedCatalog in(Shelf.Entry cut, SavedQueue wanted, List<String> keyIds)
      throws IOException {
    var queueKey = CatalogImage.keyOf(new QueueName(wanted.account(), wanted.name()));
    var tenantKey = CatalogImage.keyOfTenant(wanted.tenant());
    var ownKeys = keyIds.stream().map(CatalogImage::keyOfAccessKey).toList();
    var needed = new HashSet<Bytes>(ownKeys);
    needed.addAll(List.of(queueKey, tenantKey));
    var pages =
        LoadedPages.of(cut.archive(), cut.read().parts().get(Groups.CATALOG), needed::contains);
    var tables = CatalogImage.tablesOf(pages.rows.values());
    long creation = tables.tenants.revisionOf(wanted.tenant());
    return creation == wanted.creation() || !tables.keys.sorted().isEmpty()
        ? new SavedCatalog(
            tables.queues.get(new QueueName(wanted.account(), wanted.name())), creation)
        : new SavedCatalog(null, Long.MAX_VALUE);
  }

  /** A subject that was made before the tenant is an earlier one's, unless it was handed over. */
  boolean isCallers(long queueId, long subject) {
    return Part.revisionOf(subject) > creation || hasQueue(queueId);
  }

  boolean hasQueue(long queueId) {
    return entry != null
        && entry.phase() != QueueEntry.Phase.DELETING
        && entry.queue().owner().id() == queueId;
  }
}
