package com.tidewell.tideq.gateway;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.gateway.http.HttpCall;
import com.tidewell.tideq.gateway.wire.SqsError;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Logs the failed calls of one loop under their request IDs. An outage fails thousands a second, so
 * each kind of error gets one line a second, which says how many it stands for.
 */
final class FailureLog {
  private static final Logger LOG = LoggerFactory.getLogger("calls");
  private static final long GAP_MILLIS = 1_000;

  private static final class Streak {
    long quietUntilMillis = Long.MIN_VALUE;
    long calls;
  }

  private final Loop loop;
  private final Map<SqsError, Streak> streaks = new EnumMap<>(SqsError.class);

  FailureLog(Loop loop) {
    this.loop = loop;
  }

  /** The error's message stays out, because it may quote the request. */
  void failed(HttpCall call, SqsError error, @Nullable Throwable bug) {
    var level = bug != null ? Level.ERROR : error.isSendersFault() ? Level.DEBUG : Level.WARN;
    if (!LOG.isEnabledForLevel(level)) return;
    var streak = streaks.computeIfAbsent(error, _ -> new Streak());
    streak.calls++;
    if (level != Level.DEBUG && loop.nowMillis() < streak.quietUntilMillis) return;
    var line =
        LOG.atLevel(level)
            .addKeyValue("requestId", call.id())
            .addKeyValue("code", error.code())
            .addKeyValue("calls", streak.calls);
    (bug == null ? line : line.setCause(bug)).log("A call failed");
    streak.calls = 0;
    streak.quietUntilMillis = loop.nowMillis() + GAP_MILLIS;
  }
}
