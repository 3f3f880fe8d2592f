package com.tidewell.tideq.queue.metrics;

import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.metrics.Period;
import com.tidewell.tideq.api.metrics.Sample;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.ShardExchange;
import com.tidewell.tideq.queue.history.Frame;
import com.tidewell.tideq.queue.history.History;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.support.Tour;
import com.tidewell.tideq.queue.view.LongWalk;
import com.tidewell.tideq.queue.view.OldestStart;
import com.tidewell.tideq.queue.view.QueueView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Set;

/**
 * Makes the frames of a shard's {@link History}, on its leader. A period opens when the replica
 * begins to lead, or the last one closes. It is lost if the lead ends first.
 */
public final class Sampler {
  private final Shard shard;
  private final Stores stores;
  private final History history = new History();

  /** When the period opened, by the loop's clock and by the time of day. */
  private long openedMillis;

  private long openedWallMillis;

  /** Tells a round that another has begun, or that the lead has ended meanwhile. */
  private int round;

  public Sampler(Shard shard) {
    this.shard = shard;
    stores = shard.stores();
  }

  public History history() {
    return history;
  }

  public void leaderChanged() {
    round++;
    open(stores.loop().nowMillis(), stores.loop().wallMillis());
  }

  /** Unless a quorum confirms this leader, the period stays open. */
  public void closePeriod() {
    if (!shard.leads()) return;
    int mine = ++round;
    stores.barriers(passed -> {
      if (passed && mine == round && shard.leads() && shard.views().areAllLoaded()) sampleAll(mine);
    });
  }

  public void read(ShardExchange exchange) {
    exchange.confirmBoth(view -> {
      var oldest = OldestStart.of(view, Set.of());
      oldest.finishBy(
          stores.loop().nowMillis() + LongWalk.PATIENCE_MILLIS,
          () -> {
            if (view.isDiscarded()) exchange.retry();
            else answer(exchange, view, oldest);
          });
    });
  }

  private void answer(ShardExchange exchange, QueueView view, OldestStart oldest) {
    var open = openPeriod();
    var samples = new ArrayList<>(history.of(view.subject()));
    samples.removeIf(sample -> sample.period().endMillis() > open.startMillis());
    if (oldest.isThrough()) samples.add(sample(view, open, oldest));
    exchange.answer(new Reply.Samples(samples));
  }

  private void sampleAll(int mine) {
    var period = openPeriod();
    long closedMillis = stores.loop().nowMillis();
    var frame = new Frame.Builder();
    long[] subjects = shard.views().loadedSubjects();
    Arrays.sort(subjects);
    Tour.of(
        stores.loop(),
        subjects.length,
        (i, visited) -> {
          var view = mine == round ? shard.views().ifLoaded(subjects[i]) : null;
          if (view == null || view.isDropped() || view.isTopic()) {
            visited.run();
            return;
          }
          view.catchUpWithTime();
          var oldest = OldestStart.of(view, Set.of());
          // No caller waits, and a queue that a frame lacks would pass for idle.
          oldest.finishBy(
              Long.MAX_VALUE,
              () -> {
                if (mine == round && !view.isDiscarded()) {
                  frame.add(view.subject(), sample(view, period, oldest));
                  view.closePeriod();
                }
                visited.run();
              });
        },
        () -> {
          if (mine != round) return;
          history.record(frame.build(period));
          open(closedMillis, period.endMillis());
        });
  }

  private void open(long millis, long wallMillis) {
    openedMillis = millis;
    openedWallMillis = wallMillis;
  }

  /** It begins where the last one ended, unless the time of day has been set back past that. */
  private Period openPeriod() {
    long observedMillis = Math.max(1, stores.loop().nowMillis() - openedMillis);
    long endMillis = stores.loop().wallMillis();
    return new Period(
        openedWallMillis < endMillis ? openedWallMillis : endMillis - observedMillis,
        endMillis,
        observedMillis);
  }

  private static Sample sample(QueueView view, Period period, OldestStart oldest) {
    return new Sample(
        period,
        Integer.toUnsignedLong(view.sentLately),
        Integer.toUnsignedLong(view.receivedLately),
        Integer.toUnsignedLong(view.deletedLately),
        view.visibleCount(),
        view.inFlightCount(),
        view.delayedCount(),
        oldest.ageMillis() / 1000);
  }
}
