package com.tidewell.tideq.cluster.catalog;

/**
 * What the catalog may take on this node.
 *
 * @param budgetBytes of heap, for its entries and for the fixed cost of queues on their shards
 * @param stalledBytes what calls may pin while it does not answer
 * @param pageBytes the size of one message with entries, short of its last write
 */
public record CatalogSizes(long budgetBytes, long stalledBytes, int pageBytes) {
  private static final int BUDGET_DIVISOR = 8;

  /** Every node holds every queue, so a small one gives them a larger part: up to a quarter. */
  private static final long SMALL_BUDGET_BYTES = 32 << 20;

  public static CatalogSizes of(long memoryBytes, long stalledBytes, int pageBytes) {
    return new CatalogSizes(budgetFor(memoryBytes), stalledBytes, pageBytes);
  }

  public static long budgetFor(long memoryBytes) {
    return Math.clamp(SMALL_BUDGET_BYTES, memoryBytes / BUDGET_DIVISOR, memoryBytes / 4);
  }
}
