package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.topic.Backlog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Takes a {@link Census}, a few queues a turn so that calls do not wait behind it. */
final class CensusTaker {
  private static final int QUEUES_PER_TURN = 128;

  private final Shard shard;
  private final Stores stores;
  private final Consumer<Census> done;
  private final long[] subjects;
  private final List<Census.Figures> found = new ArrayList<>();
  private int next;

  CensusTaker(Shard shard, Consumer<Census> done) {
    this.shard = shard;
    this.stores = shard.stores();
    this.done = done;
    subjects = shard.leads() ? shard.views().loadedSubjects() : new long[0];
  }

  void proceed() {
    var mishaps = stores.mishaps();
    for (int end = Math.min(next + QUEUES_PER_TURN, subjects.length); next < end; next++) {
      var view = shard.views().ifLoaded(subjects[next]);
      if (view != null && !view.profile().dropped()) count(view, mishaps);
    }
    if (next < subjects.length) stores.loop().schedule(1, this::proceed);
    else
      done.accept(
          new Census(
              found,
              mishaps.lapsedLeases.total(),
              mishaps.refusedReceipts.total(),
              mishaps.expiredMessages.total(),
              shard.fanouts().totals()));
  }

  private void count(QueueView view, Mishaps mishaps) {
    view.catchUpWithTime();
    long subject = view.subject();
    long sent = view.lastSequence();
    long lapsed = mishaps.lapsedLeases.of(subject);
    long refused = mishaps.refusedReceipts.of(subject);
    long expired = mishaps.expiredMessages.of(subject);
    var oldest = view.oldest() > sent ? null : stores.entry(subject, view.oldest());
    if (oldest == null && lapsed + refused + expired == 0) return;
    long ageMillis = view.oldestAgeMillis();
    long visible = view.visibleCount(sent);
    if (view.isTopic()) {
      var backlogs = shard.fanouts().backlogs(subject);
      visible = backlogs.stream().mapToLong(Backlog::messages).sum();
      ageMillis = backlogs.stream().mapToLong(Backlog::oldestAgeMillis).max().orElse(0);
    }
    found.add(
        new Census.Figures(
            subject,
            sent,
            visible,
            view.inFlightCount(),
            view.delayedCount(),
            ageMillis,
            nearingRetention(view, ageMillis),
            lapsed,
            refused,
            expired));
  }

  private long nearingRetention(QueueView view, long oldestAgeMillis) {
    long nearMillis = view.rules().retentionSeconds() * 1000L * 4 / 5;
    if (oldestAgeMillis <= nearMillis) return 0;
    long last = stores.stream().lastBefore(view.subject(), stores.streamMillis() - nearMillis);
    return view.undelayedThrough(last) + view.delayedThrough(last);
  }
}
