package com.tidewell.tideq.queue.metrics;

import com.google.common.collect.Sets;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.metrics.Figures;
import com.tidewell.tideq.api.topic.Backlog;
import com.tidewell.tideq.queue.Engine;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.ShardExchange;
import com.tidewell.tideq.queue.store.Mishaps;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.support.Tour;
import com.tidewell.tideq.queue.view.LongWalk;
import com.tidewell.tideq.queue.view.OldMessages;
import com.tidewell.tideq.queue.view.OldestStart;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.raft.StateMachine;
import java.util.ArrayList;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Works out queues' {@link Figures}: all for a {@link Census}, or those that a call names. */
public final class CensusTaker {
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
    long untilMillis = stores.loop().nowMillis() + LongWalk.PATIENCE_MILLIS;
    Tour.of(
        stores.loop(),
        subjects.length,
        (i, visited) -> {
          var view = shard.views().ifLoaded(subjects[i]);
          if (view == null || view.isDropped() || !isOfInterest(view)) {
            visited.run();
            return;
          }
          measure(
              view,
              Set.of(),
              untilMillis,
              figures -> {
                if (figures != null) found.add(figures);
                visited.run();
              });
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
          long untilMillis = stores.loop().nowMillis() + LongWalk.PATIENCE_MILLIS;
          Tour.of(
              stores.loop(),
              call.parts().size(),
              (i, visited) -> {
                if (exchange.isOpen() && shard.leads())
                  read(call.parts().get(i), page, untilMillis);
                visited.run();
              },
              page::answerSoon);
        }));
  }

  private boolean isOfInterest(QueueView view) {
    return view.oldest() <= view.lastSequence() || mishaps.hasAny(view.subject());
  }

  private void read(Call.Identified part, FiguresPage page, long untilMillis) {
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
              arrived -> {
                if (arrived == null || view.isDiscarded() || !shard.leads()) slot.accept(null);
                else measure(view, arrived, untilMillis, slot);
              });
    }
  }

  /** Leaves out the moving messages that have arrived. Gives null if the view is discarded. */
  private void measure(
      QueueView view, Set<Long> arrived, long untilMillis, Consumer<@Nullable Figures> done) {
    view.catchUpWithTime();
    var left = Sets.filter(arrived, view::isInFlight);
    var oldest = OldestStart.of(view, left);
    LongConsumer withNearing =
        nearing ->
            done.accept(
                view.isDiscarded() ? null : figures(view, left, oldest.ageMillis(), nearing));
    oldest.finishBy(
        untilMillis,
        () -> {
          if (oldest.ageMillis() <= nearMillis(view) || view.isDiscarded()) {
            withNearing.accept(oldest.isThrough() ? 0 : Figures.UNKNOWN);
            return;
          }
          var old = OldMessages.of(view, left, nearMillis(view));
          old.finishBy(untilMillis, () -> withNearing.accept(old.count()));
        });
  }

  private Figures figures(
      QueueView view, Set<Long> left, long oldestAgeMillis, long nearingRetention) {
    long subject = view.subject();
    long ageMillis = oldestAgeMillis;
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
        view.isTopic() && ageMillis <= nearMillis(view) ? 0 : nearingRetention,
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

  /** The age past which a message is nearing its retention. */
  private static long nearMillis(QueueView view) {
    return view.rules().retentionSeconds() * 1000L * 4 / 5;
  }
}
