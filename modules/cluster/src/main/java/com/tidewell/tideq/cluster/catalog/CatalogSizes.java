package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.NodeMemory;

/**
 * What the catalog may take on this node.
 *
 * @param budgetBytes of heap, for its entries and for the fixed cost of queues on their shards
 * @param stalledBytes what calls may pin while it does not answer
 * @param pageBytes the size of one message with entries, short of its last write
 */
public record CatalogSizes(long budgetBytes, long stalledBytes, int pageBytes) {
  public static CatalogSizes of(long memoryBytes, long stalledBytes, int pageBytes) {
    return new CatalogSizes(budgetFor(memoryBytes), stalledBytes, pageBytes);
  }

  public static long budgetFor(long memoryBytes) {
    return new NodeMemory(memoryBytes).bytes(NodeMemory.Share.CATALOG);
  }
}
