package com.tidewell.tideq.backup.cut;

import com.tidewell.tideq.backup.archive.Run;
import java.util.List;

/**
 * What a node's uploads for one cut have in common. Safe for any thread.
 *
 * @param timeMillis that of the cut
 * @param begunMillis when the order came, by the home loop's clock
 */
record Task(Session session, long timeMillis, long begunMillis) {
  /** Runs are replaced once they hold so many times what is needed, and some slack. */
  private static final int MOST_BLOAT = 3;

  private static final int SLACK_OBJECTS = 4;

  /** What a restore reads one by one, however small they are. */
  private static final int MOST_SMALL_OBJECTS = 1_024;

  /** Repacking may take this part of the time between two cuts. */
  private static final int REPACK_SHARE = 3;

  boolean isBloated(List<Run> runs, long neededBytes) {
    long objectBytes = session.terms.objectBytes();
    long objects = runs.stream().mapToLong(Run::objects).sum();
    return Run.bytesOf(runs) > MOST_BLOAT * neededBytes + SLACK_OBJECTS * objectBytes
        || objects > MOST_SMALL_OBJECTS + 16 * neededBytes / objectBytes;
  }

  /** Whether work that the cut does not need should wait for the next. */
  boolean isLate() {
    return session.home.nowMillis() - begunMillis >= session.terms.everyMillis() / REPACK_SHARE;
  }
}
