package com.tidewell.tideq.gateway;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Logs the failed calls of one loop under their request IDs. An outage fails thousands a second, so
 * each kind of error, and each reason for a 503, gets one line a second, which says how many it
 * stands for.
 */
final class FailureLog {
  private static final Logger LOG = LoggerFactory.getLogger("calls");
  private static final long GAP_MILLIS = 1_000;

  private static final class Streak {
    long quietUntilMillis = Long.MIN_VALUE;
    long calls;
  }

  private final Loop loop;
  private final Map<String, Streak> streaks = new HashMap<>();

  FailureLog(Loop loop) {
    this.loop = loop;
  }

  /** Only a 503's message goes in, which is one of a few. Any other may quote the request. */
  void failed(Supplier<String> requestId, SqsException failure, @Nullable Throwable bug) {
    var error = failure.error();
    var level = bug != null ? Level.ERROR : error.isSendersFault() ? Level.DEBUG : Level.WARN;
    if (!LOG.isEnabledForLevel(level)) return;
    var reason = error == SqsError.UNAVAILABLE ? failure.getMessage() : null;
    var streak = streaks.computeIfAbsent(reason != null ? reason : error.name(), _ -> new Streak());
    streak.calls++;
    if (level != Level.DEBUG && loop.nowMillis() < streak.quietUntilMillis) return;
    var line =
        LOG.atLevel(level)
            .addKeyValue("requestId", requestId.get())
            .addKeyValue("code", error.code())
            .addKeyValue("calls", streak.calls);
    if (reason != null) line = line.addKeyValue("reason", reason);
    (bug == null ? line : line.setCause(bug)).log("A call failed");
    streak.calls = 0;
    streak.quietUntilMillis = loop.nowMillis() + GAP_MILLIS;
  }
}
