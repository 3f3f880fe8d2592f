package com.tidewell.tideq.cluster.routing;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Pool;
import com.tidewell.tideq.cluster.routing.Chain.Place;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where calls wait, whatever {@linkplain LineName for}. Tenants take turns by deficit round robin,
 * and a newcomer goes first, as a sparse flow does in FQ-CoDel.
 *
 * <p>Its calls have been charged to a budget of memory, which bounds its depth. Its owner ends the
 * wait of those that are too {@linkplain #oldest old}.
 */
final class Line<T> {
  /** Calls that finish work, such as deletes, go first, but must not shut out the rest. */
  private static final int MOST_OTHERS_IN_A_ROW = 15;

  /**
   * More than one, so that workers keep up with the sends. No more, since they poll in vain for the
   * sends that they pass.
   */
  private static final int POLLS_PER_SEND = 2;

  /** A body of this size costs about as much again as a call without one. */
  private static final int BYTES_PER_WEIGHT = 16 << 10;

  private static final int MAX_SPARE_TENANTS = 4;

  /** One that has emptied stays until its turn comes, so no tenant is new twice in a round. */
  private final class Tenant {
    final Chain<T> sends = new Chain<>(Line.this);
    final Chain<T> others = new Chain<>(Line.this);
    final Chain<T> polls = new Chain<>(Line.this);
    long account;
    int othersInARow;
    int pollsSinceSend;

    /** The turns that it must let pass, for a large call that it has been served. */
    int debt;

    @Nullable Place<T> next() {
      var sendOrPoll = either(sends.first(), pollsSinceSend >= POLLS_PER_SEND, polls.first());
      return either(sendOrPoll, othersInARow >= MOST_OTHERS_IN_A_ROW, others.first());
    }

    void count(Place<T> served) {
      othersInARow = served.equals(others.first()) ? othersInARow + 1 : 0;
      if (served.equals(polls.first())) pollsSinceSend++;
      if (served.equals(sends.first())) pollsSinceSend = 0;
      debt = served.weight - 1;
    }

    private @Nullable Place<T> either(
        @Nullable Place<T> passed, boolean isDue, @Nullable Place<T> preferred) {
      return preferred == null || (isDue && passed != null) ? passed : preferred;
    }
  }

  private final FlowControl.Meter meter;
  private final Long2ObjectMap<Tenant> byAccount = new Long2ObjectOpenHashMap<>(2);
  private final ArrayDeque<Tenant> newcomers = new ArrayDeque<>(2);
  private final ArrayDeque<Tenant> regulars = new ArrayDeque<>(2);
  private final Pool<Tenant> spares = new Pool<>(MAX_SPARE_TENANTS, Tenant::new);
  private int size;
  private long refusedMillis = LeaderCache.NEVER;

  Line(FlowControl.Meter meter) {
    this.meter = meter;
  }

  /** How many turns a call of that size takes. */
  static int weightOf(int bytes) {
    return 1 + bytes / BYTES_PER_WEIGHT;
  }

  LineName name() {
    return meter.name;
  }

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  boolean holds(Place<T> place) {
    return equals(place.line());
  }

  boolean hasCallsOf(long account) {
    var tenant = size == 0 ? null : byAccount.get(account);
    return tenant != null && tenant.next() != null;
  }

  /** For how long the tenant's oldest send has waited, or 0. */
  long sendWaitMillis(long account, long now) {
    var tenant = byAccount.get(account);
    var oldest = tenant == null ? null : tenant.sends.first();
    return oldest == null ? 0 : now - oldest.sinceMillis;
  }

  /** Each tenant's calls of each kind, from the oldest up to the first that fails the test. */
  List<T> oldest(Predicate<Place<T>> isOld) {
    var calls = new ArrayList<T>();
    for (var tenant : Iterables.concat(newcomers, regulars)) {
      for (var chain : List.of(tenant.others, tenant.polls, tenant.sends)) {
        for (var at = chain.first(); at != null && isOld.test(at); at = at.next())
          calls.add(at.call);
      }
    }
    return calls;
  }

  void add(Place<T> place, long account, int weight, boolean isSend, boolean isPoll, long now) {
    var tenant = tenantOf(account);
    (isSend ? tenant.sends : isPoll ? tenant.polls : tenant.others).add(place, weight, now);
    size++;
    meter.depth.incrementAndGet();
    meter.waited.incrementAndGet();
  }

  /** The call whose turn it is, if there is one. */
  @Nullable T peek() {
    while (size > 0) {
      var tenant = due().element();
      var place = tenant.next();
      if (place != null && tenant.debt == 0) return place.call;
      due().remove();
      if (tenant.debt-- > 0) regulars.add(tenant);
      else drop(tenant);
    }
    return null;
  }

  /** Takes out the call that {@link #peek} has just given, and returns its weight. */
  @CanIgnoreReturnValue
  int take(long now) {
    var tenant = due().remove();
    var place = Invariant.present(tenant.next(), "the call whose turn it is");
    regulars.add(tenant);
    tenant.count(place);
    remove(place, now);
    return place.weight;
  }

  void remove(Place<T> place, long now) {
    Invariant.check(holds(place), "a call has left a line that it was not in");
    place.unlink();
    size--;
    meter.depth.decrementAndGet();
    meter.waitedMillis.addAndGet(now - place.sinceMillis);
    while (size == 0 && !due().isEmpty()) drop(due().remove());
  }

  /** For a call that has waited here as long as it may. */
  void countRefusal(long now) {
    meter.refused.incrementAndGet();
    refusedMillis = now;
  }

  long millisSinceRefusal(long now) {
    return now - refusedMillis;
  }

  private ArrayDeque<Tenant> due() {
    return newcomers.isEmpty() ? regulars : newcomers;
  }

  private void drop(Tenant tenant) {
    spares.giveBack(byAccount.remove(tenant.account));
  }

  private Tenant tenantOf(long account) {
    var tenant = byAccount.get(account);
    if (tenant != null) return tenant;
    tenant = spares.take();
    tenant.account = account;
    tenant.othersInARow = 0;
    tenant.pollsSinceSend = 0;
    tenant.debt = 0;
    byAccount.put(account, tenant);
    newcomers.add(tenant);
    return tenant;
  }
}
