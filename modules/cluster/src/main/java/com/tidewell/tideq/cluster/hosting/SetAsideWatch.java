package com.tidewell.tideq.cluster.hosting;

import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.storage.Storage;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Lets a refill have the room of the log that recovery has set aside, but only while every group
 * that belongs here has a leader. That shows a sound majority, and so that the old log is no last
 * copy. It belongs to the home loop.
 */
public final class SetAsideWatch {
  private static final long PAUSE_MILLIS = 500;

  private final int self;
  private final Loop home;
  private final Catalog catalog;
  private final Hosting hosting;
  private final Storage storage;

  public SetAsideWatch(int self, Loop home, Catalog catalog, Hosting hosting, Storage storage) {
    this.self = self;
    this.home = home;
    this.catalog = catalog;
    this.hosting = hosting;
    this.storage = storage;
  }

  /** The copy of the catalog was lost with the rest, so a quorum must say what belongs here. */
  public void start() {
    if (!storage.hasSetAside()) return;
    var synced = new AtomicBoolean();
    Job<Boolean> job = Job.detached(home);
    job.whenOver(() -> home.schedule(PAUSE_MILLIS, synced.get() ? this::look : this::start));
    catalog.sync(
        job,
        () -> {
          synced.set(true);
          job.succeed(true);
        });
  }

  private void look() {
    if (!storage.hasSetAside()) return;
    Gather.<Integer, Boolean>all(
        catalog.topology().shardsOn(self).stream()
            .flatMap(shard -> Groups.of(shard).stream())
            .toList(),
        (group, done) ->
            hosting.withReplica(
                group, false, (replica, led) -> led.accept(replica.leader() != 0), done),
        led -> {
          if (!led.contains(false)) storage.discardSetAsideIfShort();
          home.schedule(PAUSE_MILLIS, this::look);
        });
  }
}
