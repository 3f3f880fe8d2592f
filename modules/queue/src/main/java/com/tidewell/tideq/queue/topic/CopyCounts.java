package com.tidewell.tideq.queue.topic;

/** What a shard's topics have done while this replica led. It belongs to the shard's loop. */
public final class CopyCounts {
  /**
   * The counts at one moment.
   *
   * @param dropped since their queue had been deleted, and they had no fallback
   * @param repeated after their queue's shard had lost data
   */
  public record Totals(long delivered, long dropped, long repeated) {}

  long delivered;
  long dropped;
  long repeated;

  public Totals totals() {
    return new Totals(delivered, dropped, repeated);
  }
}
