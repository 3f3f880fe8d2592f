package com.tidewell.tideq.backup;

import com.google.common.collect.Iterables;
import com.tidewell.tideq.backup.archive.Archive;
import com.tidewell.tideq.backup.archive.Sequel;
import com.tidewell.tideq.base.Loop;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a restore from a former chain that its site has left it. A store that is down is the usual
 * reason to leave, so it goes on trying. It belongs to the home loop.
 *
 * @param next null if the backup was stopped
 * @param triedMillis the time of the last cut that this node may have stored there, or -1
 */
record Farewell(
    Loop home, NodeBackup.Means means, Setting left, @Nullable Setting next, long triedMillis) {
  private static final Logger LOG = LoggerFactory.getLogger(Farewell.class);
  private static final long FIRST_PAUSE_MILLIS = 1_000;
  private static final long LONGEST_PAUSE_MILLIS = 300_000;

  /** They take a week. */
  private static final int MOST_ATTEMPTS = 2_000;

  void start() {
    if (next == null || !next.chain().equals(left.chain())) attempt(1, FIRST_PAUSE_MILLIS);
  }

  private void attempt(int number, long pauseMillis) {
    means
        .errands()
        .run(
            home,
            this::write,
            _ -> {},
            problem -> {
              if (number == 1)
                LOG.warn(
                    "{} is yet to be told that the backup has left: {}", left.place(), problem);
              if (number < MOST_ATTEMPTS)
                home.schedule(
                    pauseMillis,
                    () -> attempt(number + 1, Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS)));
            });
  }

  private boolean write() throws IOException {
    try (var store = means.stores().apply(left.place())) {
      var chain = new Archive(store, means.envelope(), left.chain());
      // It throws where a directory is not mounted.
      var _ = chain.isSealed();
      long lastMillis = triedMillis >= 0 ? triedMillis : Iterables.getLast(chain.cuts(), -1L);
      var sequel =
          next == null
              ? Sequel.stopped(left.site(), lastMillis)
              : Sequel.movedTo(
                  next.place().isSameStore(left.place()) ? null : next.place(),
                  next.chain(),
                  next.site(),
                  lastMillis);
      sequel.addTo(chain);
      return true;
    }
  }
}
