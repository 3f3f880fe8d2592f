package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.base.Loop;
import java.util.ArrayList;
import java.util.List;

/** One loop's long polls. Each is ended when its key stops working, so that it claims nothing. */
final class LongPolls {
  /** The beat on which an idle loop wakes anyway. */
  private static final long BEAT_MILLIS = 100;

  private final Loop loop;
  private final Callers callers;

  /** In no order. Each knows its index. */
  private final List<Permit> waiting = new ArrayList<>();

  private final Runnable tick = this::tick;

  /** Every poll's key worked at this version of the tenants, and expires no sooner than this. */
  private long checkedVersion;

  private long firstExpirySeconds = TenantKey.NEVER;
  private boolean ticking;

  LongPolls(Loop loop, Callers callers) {
    this.loop = loop;
    this.callers = callers;
  }

  void add(Permit permit, Runnable end) {
    if (permit.endWait == null) {
      permit.pollIndex = waiting.size();
      waiting.add(permit);
    }
    permit.endWait = end;
    // Its key was checked before it came here, and so perhaps before the last round.
    if (!permit.isInGoodStanding()) firstExpirySeconds = 0;
    firstExpirySeconds = Math.min(firstExpirySeconds, callers.expirySeconds(permit.caller));
    if (!ticking) loop.onNextBeat(BEAT_MILLIS, tick);
    ticking = true;
  }

  void remove(Permit permit) {
    var last = waiting.removeLast();
    if (permit.pollIndex < waiting.size()) {
      last.pollIndex = permit.pollIndex;
      waiting.set(permit.pollIndex, last);
    }
    permit.endWait = null;
  }

  private void tick() {
    if (callers.version() != checkedVersion || loop.wallMillis() / 1000 >= firstExpirySeconds)
      checkAll();
    ticking = !waiting.isEmpty();
    if (ticking) loop.onNextBeat(BEAT_MILLIS, tick);
  }

  private void checkAll() {
    checkedVersion = callers.version();
    firstExpirySeconds = TenantKey.NEVER;
    for (var permit : waiting.toArray(Permit[]::new)) {
      var end = permit.endWait;
      if (end == null) continue;
      if (permit.isInGoodStanding()) {
        firstExpirySeconds = Math.min(firstExpirySeconds, callers.expirySeconds(permit.caller));
      } else {
        remove(permit);
        end.run();
      }
    }
  }
}
