package com.tidewell.tideq.queue;

/**
 * Builds a queue's view from the stores, reading only the records of unreleased messages.
 *
 * <p>It leaps between the stores: the stream skips each run of released messages, whose records are
 * all finished, and the state store skips each run of waiting messages, which have none.
 */
final class ViewLoader {
  private ViewLoader() {}

  static QueueView load(Stores stores, Reservations reservations, long subject, Profile profile) {
    var view = new QueueView(stores, reservations, subject, profile);
    long space = Spaces.messages(subject);
    view.onFloorRaised(stores.state().floor(space).key());

    long done = 0;
    while (true) {
      var unreleased = stores.entryAfter(subject, done);
      long releasedThrough =
          unreleased == null ? Math.max(done, view.lastSequence()) : unreleased.sequence() - 1;
      if (releasedThrough > done) view.visible().removeFromTail(done + 1, releasedThrough);
      done =
          Math.min(
              stores.recordAfter(subject, releasedThrough),
              stores.state().retiredAfter(space, releasedThrough));
      if (done == SequenceSet.NONE) break;
      var record = stores.record(subject, done);
      if (record == null) view.visible().remove(done);
      else view.onWritten(done, null, record);
    }
    findDelayed(stores, view);
    return view;
  }

  /** Reads the tags of the last quarter of an hour, if the queue has ever had a delay. */
  static void findDelayed(Stores stores, QueueView view) {
    if (view.profile().delaysFrom() == 0) return;
    var stream = stores.stream();
    long nowMillis = stream.replica().appliedTimeMillis();
    long dueThrough = stream.lastBefore(view.subject(), nowMillis - Tag.MAX_DELAY_SECONDS * 1000L);
    long after = Math.max(Math.max(dueThrough, view.floor()), view.profile().delaysFrom() - 1);
    stream.scan(
        view.subject(),
        after,
        (sequence, timeMillis, tag, _) -> {
          boolean pending = timeMillis + Tag.delaySeconds(tag) * 1000L > nowMillis;
          if (pending) view.onAppended(sequence, timeMillis, tag);
          return true;
        });
  }
}
