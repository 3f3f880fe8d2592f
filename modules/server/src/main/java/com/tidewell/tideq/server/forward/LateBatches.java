package com.tidewell.tideq.server.forward;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The batches that a worker has put aside, since their calls are late. As its mailbox, this keeps
 * those calls going whatever else the worker waits for.
 */
final class LateBatches implements Mailbox {
  /** A dead part gives no more batches, so this is reached only if all deletes fail. */
  private static final int MOST = 16;

  private final Mailbox mailbox;
  private final List<Leases> batches = new ArrayList<>();

  LateBatches(Mailbox mailbox) {
    this.mailbox = mailbox;
  }

  boolean hasRoom() {
    return batches.size() < MOST;
  }

  void add(Leases batch) {
    batches.add(batch);
  }

  List<Leases> all() {
    return batches;
  }

  /** Removes the oldest that passes the test. */
  @Nullable Leases take(Predicate<Leases> test) {
    for (int i = 0; i < batches.size(); i++) {
      if (test.test(batches.get(i))) return batches.remove(i);
    }
    return null;
  }

  @Override
  public long nowMillis() {
    return mailbox.nowMillis();
  }

  @Override
  public void post(Runnable task) {
    mailbox.post(task);
  }

  @Override
  public void runNext(long mostMillis) throws InterruptedException {
    batches.forEach(Leases::tick);
    mailbox.runNext(batches.isEmpty() ? mostMillis : Math.min(mostMillis, Leases.TICK_MILLIS));
  }
}
