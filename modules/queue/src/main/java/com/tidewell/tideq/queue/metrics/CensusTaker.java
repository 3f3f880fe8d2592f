package com.tidewell.tideq.queue.metrics;

import com.google.common.collect.Sets;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.metrics.Figures;
import com.tidewell.tideq.api.topic.Backlog;
import com.tidewell.tideq.queue.Engine;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.call.ShardExchange;
import com.tidewell.tideq.queue.store.Mishaps;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.support.Tour;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.raft.StateMachine;
import java.util.ArrayList;
import java.util.Set;
import java.util.function.Consumer;

/** Works out queues' {@link Figures}: all for a {@link Census}, or those that a call names. */
public final class CensusTaker {
  private static final int MOST_WOKEN = 1_024;

  private final Shard shard;
  private final Stores stores;
  private final Mishaps mishaps;

  public CensusTaker(Shard shard) {
    this.shard = shard;
    stores = shard.stores();
    mishaps = stores.mishaps();
  }

  public void take(Consumer<Census> done) {
    long[] subjects = shard.leads() ? shard.views().loadedSubjects() : new long[0];
    var found = new ArrayList<Figures>();
    Tour.of(
        stores.loop(),
        subjects.length,
        i -> {
          var view = shard.views().ifLoaded(subjects[i]);
          if (view != null && !view.isDropped() && isOfInterest(view))
            found.add(figures(view, Set.of()));
        },
        () ->
            done.accept(
                new Census(
                    found,
                    mishaps.lapsedLeases.total(),
                    mishaps.refusedReceipts.total(),
                    mishaps.expiredMessages.total(),
                    shard.fanouts().totals())));
  }

  /** One barrier serves all the parts, so each shows what was acknowledged before the call. */
  public void read(ShardExchange exchange, Call.ReadFigures call) {
    stores.barriers(
        exchange.ifSure(() -> {
          var page = new FiguresPage(exchange);
          Tour.of(
              stores.loop(),
              call.parts().size(),
              i -> {
                if (exchange.isOpen() && shard.leads()) read(call.parts().get(i), page);
              },
              page::answerSoon);
        }));
  }

  private boolean isOfInterest(QueueView view) {
    return view.oldest() <= view.lastSequence() || mishaps.hasAny(view.subject());
  }

  private void read(Call.Identified part, FiguresPage page) {
    long subject = part.subject();
    if (shard.recall().mayLackMessages(subject)) return;
    var views = shard.views();
    // A queue that has been empty since the start has no view, and must not get one for this.
    var view = views.areAllLoaded() ? views.ifLoaded(subject) : views.get(subject);
    if (view == null) {
      if (!views.isLoading(subject) && !shard.awaitsCopy(subject))
        page.add(Figures.idle(subject, sent(subject)));
    } else if (view.serves(part.queueId(), Engine.ANY_VERSION)) {
      // A leader that has been deposed may lack what its successor has released.
      if (view.departures() != null && !stores.areConsistent()) return;
      var slot = page.await();
      shard
          .departed()
          .ask(
              view,
              _ -> true,
              arrived ->
                  slot.accept(
                      arrived == null || view.isDiscarded() || !shard.leads()
                          ? null
                          : figures(view, arrived)));
    }
  }

  /** Leaves out the moving messages that have arrived in their targets. */
  private Figures figures(QueueView view, Set<Long> arrived) {
    view.catchUpWithTime();
    long subject = view.subject();
    var left = Sets.filter(arrived, view::isInFlight);
    long ageMillis = view.oldestAgeMillis(left);
    long visible = view.visibleCount();
    if (view.isTopic()) {
      var backlogs = shard.fanouts().backlogs(subject);
      visible = backlogs.stream().mapToLong(Backlog::messages).sum();
      ageMillis = backlogs.stream().mapToLong(Backlog::oldestAgeMillis).max().orElse(0);
    }
    return new Figures(
        subject,
        sent(subject),
        visible,
        view.inFlightCount() - left.size(),
        view.delayedCount(),
        ageMillis,
        nearingRetention(view, left, ageMillis),
        mishaps.lapsedLeases.of(subject),
        mishaps.refusedReceipts.of(subject),
        mishaps.expiredMessages.of(subject),
        view.received(),
        view.deleted(),
        stores.stream().heldBytes(subject));
  }

  /** Sequence numbers leap at an accepted loss, which must read as a reset. */
  private long sent(long subject) {
    return stores.stream().last(subject) & ((1L << StateMachine.LEAP_BITS) - 1);
  }

  private long nearingRetention(QueueView view, Set<Long> left, long oldestAgeMillis) {
    long nearMillis = view.rules().retentionSeconds() * 1000L * 4 / 5;
    if (oldestAgeMillis <= nearMillis) return 0;
    long cutOffMillis = stores.streamMillis() - nearMillis;
    long last = stores.stream().lastBefore(view.subject(), cutOffMillis);
    return view.undelayedThrough(last)
        + view.delayedThrough(last)
        - left.stream().filter(each -> each <= last).count()
        - wokenSince(view, left, cutOffMillis, last);
  }

  /** Their retention began only then. Past a bound, the rest are taken for old. */
  private long wokenSince(QueueView view, Set<Long> left, long millis, long last) {
    long woken = 0;
    long next = view.oldest() - 1;
    for (int step = 0; step < MOST_WOKEN; step++) {
      next = stores.stream().sleep().nextStartedSince(view.subject(), next, millis);
      if (next > last) break;
      if (view.stateOf(next) != null && !left.contains(next)) woken++;
    }
    return woken;
  }
}
