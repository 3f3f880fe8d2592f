package com.tidewell.tideq.cluster.hosting;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.directory.QueueIndex;
import com.tidewell.tideq.queue.Engine;

/** Gives an engine the names of queues, so that a redrive finds a source that was made again. */
record CatalogNames(Tables tables, QueueIndex index) implements Engine.Names {
  @Override
  public String nameOf(long subject) {
    var queue = index.withSubject(subject);
    return queue == null ? "" : queue.name();
  }

  @Override
  public Part successorOf(Part part, String name, long neighbour) {
    if (index.withSubject(part.subject()) != null) return part;
    var entry = tables.queues.get(new QueueName(index.accountOf(neighbour), name));
    // A copy that lags may have the part's predecessor.
    return entry != null && entry.isNewerThan(part) ? entry.queue().parts().getFirst() : part;
  }
}
