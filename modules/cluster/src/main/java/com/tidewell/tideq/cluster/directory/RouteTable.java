package com.tidewell.tideq.cluster.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueRoute;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Routes by the bytes of their queues' names. One thread writes, and any may read.
 *
 * <p>A route that finds no free slot near its own is left out, and its calls ask the catalog's
 * tables. So names that were chosen to collide cannot make a look-up long.
 */
final class RouteTable {
  private static final int MAX_PROBES = 16;

  /** Nearly empty, as every other route that a look-up meets is a cache miss. */
  private static final int SLOTS_PER_ROUTE = 4;

  private volatile AtomicReferenceArray<@Nullable QueueRoute> slots =
      new AtomicReferenceArray<>(4 * MAX_PROBES);
  private int size;

  @Nullable QueueRoute find(long account, byte[] name, int start, int end) {
    var table = slots;
    int home = QueueRoute.hash(account, name, start, end);
    for (int probe = 0; probe < MAX_PROBES; probe++) {
      var route = table.getAcquire((home + probe) & (table.length() - 1));
      if (route != null && route.isOf(account, name, start, end)) return route;
    }
    return null;
  }

  /** One level at a time, and with no branch that is hard to guess, so that the misses overlap. */
  long prefetch(int[] hashes, int count) {
    var table = slots;
    int mask = table.length() - 1;
    long sum = 0;
    for (int i = 0; i < count; i++) sum += table.getPlain(hashes[i] & mask) == null ? 0 : 1;
    for (int i = 0; i < count; i++) {
      var route = table.getAcquire(hashes[i] & mask);
      if (route != null) sum += route.prefetch();
    }
    return sum;
  }

  /** For a queue that is not in the table. */
  void add(Queue queue) {
    if (SLOTS_PER_ROUTE * size >= slots.length()) grow();
    if (place(slots, new QueueRoute(queue))) size++;
  }

  void remove(Queue queue) {
    byte[] name = queue.name().getBytes(UTF_8);
    int home = QueueRoute.hash(queue.account(), name, 0, name.length);
    for (int probe = 0; probe < MAX_PROBES; probe++) {
      int slot = (home + probe) & (slots.length() - 1);
      var route = slots.get(slot);
      if (route == null || !route.isOf(queue.account(), name, 0, name.length)) continue;
      slots.set(slot, null);
      size--;
    }
  }

  private void grow() {
    var larger = new AtomicReferenceArray<@Nullable QueueRoute>(2 * slots.length());
    size = 0;
    for (int slot = 0; slot < slots.length(); slot++) {
      var route = slots.get(slot);
      if (route != null && place(larger, route)) size++;
    }
    slots = larger;
  }

  private static boolean place(AtomicReferenceArray<@Nullable QueueRoute> table, QueueRoute route) {
    byte[] name = route.queue().name().getBytes(UTF_8);
    int home = QueueRoute.hash(route.account(), name, 0, name.length);
    for (int probe = 0; probe < MAX_PROBES; probe++) {
      if (table.compareAndSet((home + probe) & (table.length() - 1), null, route)) return true;
    }
    return false;
  }
}
