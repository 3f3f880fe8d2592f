package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.catalog.Table;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.cluster.rpc.Lobby;
import java.util.LinkedHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Gives routes, from one loop. It takes a pending change far enough that no other node can still
 * act as before it, but need not settle it, which would take the catalog's majority. If some parts
 * of a wide queue keep it waiting, it gives the route {@linkplain PartGates for the others}.
 */
final class RouteFinder {
  private static final int REMEMBERED_VERSIONS = 1024;

  private final Loop loop;
  private final PartGates gates;
  private final Catalog catalog;
  private final Table<QueueName, QueueEntry> queues;
  private final Routes routes;
  private final LinkSteps links;

  /** The pending versions that have been taken that far. */
  private final LinkedHashSet<Long> opened = new LinkedHashSet<>();

  RouteFinder(Loop loop, Catalog catalog, Routes routes, LinkSteps links, PartGates gates) {
    this.loop = loop;
    this.gates = gates;
    this.catalog = catalog;
    this.queues = catalog.tables().queues;
    this.routes = routes;
    this.links = links;
  }

  /** The route, if it can be used without asking anyone. */
  @Nullable Queue known(QueueName name) {
    var entry = queues.get(name);
    if (entry == null) return null;
    return switch (entry.phase()) {
      case SETTLED -> entry.queue();
      case CONFIGURING -> opened.contains(entry.queue().version()) ? entry.queue() : null;
      case DELETING, HELD -> null;
    };
  }

  /**
   * Finds the route, or has a quorum confirm that there is none.
   *
   * @param mayAdd whether the call may add messages, and so must wait for the end of a hold
   */
  void find(Job<Queue> job, QueueName name, boolean mayAdd) {
    find(job, name, mayAdd, /* current= */ false);
  }

  /** The copy is current if it has been brought up to date since the call began. */
  private void find(Job<Queue> job, QueueName name, boolean mayAdd, boolean current) {
    var entry = queues.get(name);
    Runnable again = () -> find(job, name, mayAdd, current);
    if (mayAdd && entry != null && entry.phase() == QueueEntry.Phase.HELD) {
      routes.awaitEndOfHold(job, entry, again);
    } else if (entry != null && isLive(entry)) {
      links.checkLinksOf(job, entry, () -> enact(job, entry, again), job::succeed, again);
    } else if (!current) {
      catalog.syncUnless(
          job, () -> isLive(queues.get(name)), synced -> find(job, name, mayAdd, synced));
    } else if (entry == null) {
      job.refuse(Refusal.NO_SUCH_QUEUE);
    } else {
      Runnable refuse = () -> job.refuse(Refusal.NO_SUCH_QUEUE);
      routes.enact(job, entry, () -> links.awaitLinksTo(job, name, refuse), again);
    }
  }

  private void enact(Job<Queue> job, QueueEntry entry, Runnable superseded) {
    var queue = entry.queue();
    if (opened.contains(queue.version())) {
      job.succeed(queue);
      return;
    }
    routes.enact(job, entry, () -> open(job, entry), superseded);
    if (queue.parts().size() == 1 || !entry.isNewerThan(queue.parts().getFirst())) return;
    Runnable openInPart =
        () -> {
          if (!opened.contains(queue.version()))
            gates.shutUntilTold(entry, part -> routes.hasTold(queue, part));
          open(job, entry);
        };
    loop.schedule(Lobby.STALL_MILLIS, () -> job.resume(openInPart));
  }

  /** Goes on once every part has the queue's latest change. */
  void awaitEveryPart(Job<?> job, QueueName name, Runnable next) {
    var entry = queues.get(name);
    Runnable again = () -> awaitEveryPart(job, name, next);
    if (entry == null) next.run();
    else
      links.checkLinksOf(
          job, entry, () -> routes.enact(job, entry, next, again), _ -> next.run(), again);
  }

  /** A queue that has served goes on while its topics learn of a new policy or delay. */
  private void open(Job<Queue> job, QueueEntry entry) {
    var queue = entry.queue();
    Runnable give =
        () -> {
          opened.add(queue.version());
          if (opened.size() > REMEMBERED_VERSIONS) opened.removeFirst();
          job.succeed(queue);
        };
    if (entry.mayBeNew()) links.awaitLinksTo(job, QueueName.of(queue), give);
    else give.run();
  }

  private static boolean isLive(@Nullable QueueEntry entry) {
    return entry != null && entry.phase() != QueueEntry.Phase.DELETING;
  }
}
