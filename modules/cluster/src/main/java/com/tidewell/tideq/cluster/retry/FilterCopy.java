package com.tidewell.tideq.cluster.retry;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.routing.Router;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.stream.retry.DedupBudget;
import com.tidewell.tideq.stream.retry.KeyFilter;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the filter of one former part's keys. The calls that test it have it fetched and
 * confirmed, on the home loop, and none waits for that.
 *
 * <p>Invariant: <b>it rules a key out only if a look-up within the last {@link #LEASE_MILLIS} would
 * have found nothing.</b> A fenced part gains no key of a narrower route, unless an accepted loss
 * brings back one that had never committed. So a quorum must keep confirming that there was none.
 */
final class FilterCopy {
  private static final Logger LOG = LoggerFactory.getLogger(FilterCopy.class);

  /** A smaller one is no busy shard's. */
  private static final int LOGGED_BYTES = 64 << 10;

  /** A call may take as long from its look-up to its append. */
  private static final long LEASE_MILLIS = 10_000;

  private static final long RENEW_MILLIS = 2_000;
  private static final long RETRY_MILLIS = 200;

  /** A filter is made once a node has asked for so large a part of its keys. */
  private static final int KEYS_PER_LOOK_UP = 4_096;

  private static final long NEVER = Long.MAX_VALUE;

  private record Lease(KeyFilter filter, long scope, long endMillis) {}

  private final Loop home;
  private final Router router;
  private final DedupBudget budget;
  private final Part part;
  private final AtomicLong lookUps = new AtomicLong();

  /** When the shard is to be asked again. It is never while it is being asked. */
  private final AtomicLong dueMillis = new AtomicLong(Long.MIN_VALUE);

  private volatile @Nullable Lease lease;

  /** These belong to the home loop. */
  private @Nullable KeyFilter filter;

  private int filledBytes;
  private long scope;
  private long losses;
  private boolean isClosed;

  FilterCopy(Loop home, Router router, DedupBudget budget, Part part) {
    this.home = home;
    this.router = router;
    this.budget = budget;
    this.part = part;
  }

  /** Any loop may ask, with the version of its route. */
  boolean mayHave(long key, long version, long nowMillis) {
    long due = dueMillis.get();
    if (nowMillis >= due && dueMillis.compareAndSet(due, NEVER))
      home.execute(() -> advance(version));
    var held = lease;
    if (held != null && nowMillis < held.endMillis) return held.filter.mayHave(key ^ held.scope);
    lookUps.incrementAndGet();
    return true;
  }

  void close() {
    isClosed = true;
    drop();
  }

  private void advance(long version) {
    if (isClosed) return;
    var whole = filter;
    if (whole != null && filledBytes == whole.bytes()) confirm(whole, version);
    else fetch(version);
  }

  private void fetch(long version) {
    long mostKeys = Math.max(1, lookUps.get()) * KEYS_PER_LOOK_UP;
    ask(
        version,
        new Call.ReadKeys(mostKeys, filledBytes),
        keys -> {
          if (keys.filterBytes() != 0 && take(keys)) advance(version);
          else rest(RETRY_MILLIS);
        });
  }

  /** A new leader's filter mostly has another size, and is then read from its start. */
  private boolean take(Reply.Keys keys) {
    if (filter != null && (filter.bytes() != keys.filterBytes() || losses != keys.losses())) {
      drop();
      return false;
    }
    if (filter == null) filter = KeyFilter.within(budget, keys.filterBytes());
    if (filter == null) {
      lookUps.set(0);
      return false;
    }
    scope = keys.scope();
    losses = keys.losses();
    filter.write(filledBytes, keys.page());
    filledBytes += keys.page().length();
    if (filledBytes == filter.bytes() && filledBytes >= LOGGED_BYTES)
      LOG.info(
          "A filter of {} KB ends the look-ups of a widened queue at shard {}",
          filledBytes >> 10,
          part.shard());
    return true;
  }

  private void confirm(KeyFilter whole, long version) {
    long askedMillis = home.nowMillis();
    ask(
        version,
        new Call.ConfirmKeys(),
        keys -> {
          if (keys.losses() == losses) lease = new Lease(whole, scope, askedMillis + LEASE_MILLIS);
          else drop();
          rest(RENEW_MILLIS);
        });
  }

  /** It is the node's own call, so it does not wait behind the look-ups that it is to end. */
  private void ask(long version, Call<Reply.Keys> call, Consumer<Reply.Keys> next) {
    router.call(
        part,
        version,
        call,
        Job.PATIENCE_MILLIS,
        reply -> {
          if (isClosed) return;
          if (reply instanceof Reply.Keys keys) next.accept(keys);
          else rest(RETRY_MILLIS);
        });
  }

  private void rest(long millis) {
    dueMillis.set(home.nowMillis() + millis);
  }

  private void drop() {
    lease = null;
    if (filter != null) filter.free();
    filter = null;
    filledBytes = 0;
  }
}
