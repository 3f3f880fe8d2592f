package com.tidewell.tideq.cluster.retry;

import com.tidewell.tideq.cluster.catalog.QueueName;
import java.util.stream.Stream;

/** Lets a test fill one row of notes, which otherwise takes tens of thousands of deletions. */
public final class NameRows {
  private static final int ROWS = 1024;

  private NameRows() {}

  public static Stream<String> sharingARowWith(long account, String name) {
    return Stream.iterate(0, i -> i + 1)
        .map(i -> "q" + i)
        .filter(other -> rowOf(account, other) == rowOf(account, name));
  }

  private static int rowOf(long account, String name) {
    return Math.floorMod(RecentCalls.hashOf(new QueueName(account, name)), ROWS);
  }
}
