package com.tidewell.tideq.bench;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Remembers of every message whether its send was acknowledged and whether it was deleted. A
 * message is complete when both are so, in either order.
 *
 * <p>IDs are dense and take two bits each, in pages that are dropped once all their messages are
 * complete. Memory thus follows the backlog, not the length of the run. There are no locks, because
 * a thread descheduled while it held one would show up as the server's latency.
 */
final class Ledger {
  private static final int PAGE_MESSAGES = 1 << 16;
  private static final int PAGES = 1 << 20;
  private static final int MESSAGES_PER_WORD = Long.SIZE / 2;
  private static final int ACKNOWLEDGED = 1;
  private static final int DELETED = 2;
  private static final int COMPLETE = ACKNOWLEDGED | DELETED;
  private static final Page FINISHED =
      new Page(new AtomicLongArray(0), new AtomicInteger(PAGE_MESSAGES));

  private record Page(AtomicLongArray words, AtomicInteger complete) {}

  private final AtomicReferenceArray<@Nullable Page> pages = new AtomicReferenceArray<>(PAGES);
  private final AtomicLong completed = new AtomicLong();

  void acknowledge(long id) {
    mark(id, ACKNOWLEDGED);
  }

  /** Returns false if the message had been deleted before, so that there were two of it. */
  boolean delete(long id) {
    return mark(id, DELETED);
  }

  long completed() {
    return completed.get();
  }

  private boolean mark(long id, int flag) {
    int number = (int) (id / PAGE_MESSAGES);
    Page page = page(number);
    if (page.complete().get() == PAGE_MESSAGES) {
      return false;
    }
    int word = (int) (id % PAGE_MESSAGES) / MESSAGES_PER_WORD;
    int shift = 2 * (int) (id % MESSAGES_PER_WORD);
    long before =
        page.words().getAndAccumulate(word, (long) flag << shift, (a, b) -> a | b) >>> shift;
    if ((before & flag) != 0) {
      return false;
    }
    if (((before | flag) & COMPLETE) == COMPLETE) {
      completed.incrementAndGet();
      if (page.complete().incrementAndGet() == PAGE_MESSAGES) {
        pages.set(number, FINISHED);
      }
    }
    return true;
  }

  private Page page(int number) {
    if (pages.get(number) == null) {
      pages.compareAndSet(
          number,
          null,
          new Page(new AtomicLongArray(PAGE_MESSAGES / MESSAGES_PER_WORD), new AtomicInteger()));
    }
    return requireNonNull(pages.get(number));
  }
}
