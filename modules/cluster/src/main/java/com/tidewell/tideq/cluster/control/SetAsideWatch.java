package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.hosting.Hosting;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.storage.Storage;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Lets a refill have the room of the log that recovery has set aside, but only while every group
 * that belongs here has a leader. That shows a sound majority. Each shard must also have a current
 * replica that has read all its bodies and lacks none, so that the old log is no last copy of one.
 * It belongs to the home loop.
 */
public final class SetAsideWatch {
  private static final long PAUSE_MILLIS = 500;
  private static final long ANSWER_MILLIS = 2_000;

  private final int self;
  private final Loop home;
  private final Catalog catalog;
  private final Hosting hosting;
  private final Control control;
  private final Storage storage;
  private long ticket;

  public SetAsideWatch(
      int self, Loop home, Catalog catalog, Hosting hosting, Control control, Storage storage) {
    this.control = control;
    this.self = self;
    this.home = home;
    this.catalog = catalog;
    this.hosting = hosting;
    this.storage = storage;
  }

  /** The copy of the catalog was lost with the rest, so a quorum must say what belongs here. */
  public void start() {
    if (!storage.hasSetAside()) return;
    ticket = Orders.CheckBodies.newTicket(home);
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
    Job<Boolean> round = Job.detached(home);
    round.whenOver(() -> home.schedule(PAUSE_MILLIS, this::look));
    Gather.<Integer, Boolean>all(
        catalog.topology().shardsOn(self).stream()
            .filter(shard -> shard != Groups.CATALOG_SHARD)
            .toList(),
        (shard, done) -> findWholeCopy(round, shard, done),
        whole -> {
          if (whole.contains(false)) round.succeed(false);
          else discardIfLed(round);
        });
  }

  private void findWholeCopy(Job<?> round, int shard, Consumer<Boolean> done) {
    Gather.<Integer, Boolean>all(
        catalog.topology().placement(shard).replicas().stream()
            .filter(node -> node != self)
            .toList(),
        (node, whole) ->
            control.order(
                round,
                node,
                Orders.PROVE_BODIES,
                new Orders.CheckBodies(shard, ticket),
                ANSWER_MILLIS,
                answer ->
                    whole.accept(
                        answer != null && answer.checked() != null && answer.health().isWhole())),
        whole -> done.accept(whole.contains(true)));
  }

  private void discardIfLed(Job<Boolean> round) {
    Gather.<Integer, Boolean>all(
        catalog.topology().shardsOn(self).stream()
            .flatMap(shard -> Groups.of(shard).stream())
            .toList(),
        (group, done) ->
            hosting.withReplica(
                group, false, (replica, led) -> led.accept(replica.leader() != 0), done),
        led -> {
          if (!led.contains(false)) storage.discardSetAsideIfShort();
          round.succeed(true);
        });
  }
}
