package com.tidewell.tideq.queue.legacy;

import com.google.common.collect.Sets;
import com.tidewell.tideq.api.Leftover;
import com.tidewell.tideq.api.topic.Publication;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.support.Tour;
import com.tidewell.tideq.queue.view.QueueView;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Finds out what old work a shard still has. No build begins any once its node has version 8 or is
 * migrated, so a leader looks only until it finds none. Old work lies ahead of new, so it looks
 * only at the head of each line.
 */
final class Leftovers {
  private static final Set<Leftover> UNKNOWN = Set.of(Leftover.UNKNOWN);

  private final Shard shard;
  private final Stores stores;
  private final MessageRecord record = new MessageRecord();
  private volatile Set<Leftover> found = Set.of();

  /** Counts restarts, so that a survey from before one says nothing. */
  private long restarts;

  private boolean isSurveying;

  Leftovers(Shard shard) {
    this.shard = shard;
    stores = shard.stores();
  }

  Set<Leftover> found() {
    return found;
  }

  void restart() {
    restarts++;
    found = shard.leads() ? UNKNOWN : Set.of();
  }

  void noteSalvage() {
    if (shard.leads()) found = Sets.immutableEnumSet(Leftover.SALVAGES, Leftover.UNKNOWN);
  }

  void survey() {
    var views = shard.views();
    if (found.isEmpty() || isSurveying || views.areSuspended() || !views.areAllLoaded()) return;
    isSurveying = true;
    long began = restarts;
    stores.barriers(isCurrent -> {
      if (isCurrent) tour(began);
      else isSurveying = false;
    });
  }

  private void tour(long began) {
    long[] subjects = shard.views().loadedSubjects();
    var seen = EnumSet.noneOf(Leftover.class);
    Tour.of(
        stores.loop(),
        subjects.length,
        (i, visited) -> {
          var view = began == restarts ? shard.views().ifLoaded(subjects[i]) : null;
          if (view == null || view.isDropped()) visited.run();
          else visit(view, seen, visited);
        },
        () -> {
          isSurveying = false;
          if (began == restarts) found = Sets.immutableEnumSet(seen);
        });
  }

  private void visit(QueueView view, Set<Leftover> seen, Runnable done) {
    if (view.profile().tasks().legacy().active() != null) seen.add(Leftover.TASKS);
    if (hasOldMove(view)) seen.add(Leftover.MOVES);
    var oldest = view.isTopic() ? stores.entryAfter(view.subject(), view.floor()) : null;
    if (oldest == null) {
      done.run();
      return;
    }
    stores.readBodies(
        view.subject(),
        List.of(oldest),
        bodies -> {
          var body = bodies.getFirst();
          if (body == null) seen.add(Leftover.UNKNOWN);
          else if (new Publication(body).key() == 0) seen.add(Leftover.PUBLISHES);
          done.run();
        });
  }

  private boolean hasOldMove(QueueView view) {
    var departures = view.departures();
    return departures != null
        && departures.targets().stream()
            .flatMap(target -> departures.to(target).stream().limit(1))
            .anyMatch(first -> stores.read(view.subject(), first, record) && record.isFormerMove());
  }
}
