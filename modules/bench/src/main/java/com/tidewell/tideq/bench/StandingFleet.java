package com.tidewell.tideq.bench;

import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Outcome;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Many apps, each with a bounded pool of standing connections, as stock SDKs have. Calls go to the
 * apps in turn. A call takes its app's first free connection, and never waits for a dial of its
 * own: each app fills its pool in the background, evenly over the nodes.
 */
final class StandingFleet implements Pool {
  /** The default of the SDKs for Java and JavaScript. */
  static final int CONNECTIONS_AN_APP = 50;

  /** So a pool fills in the 10 s of a node's slow start. */
  private static final int DIAL_EVERY_MILLIS = 200;

  private static final Call DIAL = Nodes.CHECK.withTimeout(Call.DEFAULT_TIMEOUT);

  private record Waiter(int leader, int failedNode, Consumer<Lease> user) {}

  private final Nodes nodes;
  private final IntConsumer dialled;
  private final int connectionsToEachNode;
  private final List<App> apps;
  private int turn;

  /** {@code dialled} is told the node of each dial. */
  StandingFleet(EventLoop loop, Nodes nodes, int count, IntConsumer dialled) {
    this.nodes = nodes;
    this.dialled = dialled;
    connectionsToEachNode = Math.ceilDiv(CONNECTIONS_AN_APP, nodes.count());
    apps = Stream.generate(App::new).limit(count).toList();
    for (App app : apps) {
      int phase = ThreadLocalRandom.current().nextInt(DIAL_EVERY_MILLIS);
      var _ =
          loop.scheduleWithFixedDelay(app::fill, phase, DIAL_EVERY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void take(int leader, int failedNode, Consumer<Lease> user) {
    turn = (turn + 1) % apps.size();
    App app = apps.get(turn);
    app.waiters.add(new Waiter(leader, failedNode, user));
    app.serve();
  }

  private final class App {
    /** The longest idle comes first, or the node would close those that a stall then needs. */
    private final List<Queue<Lease>> idle =
        Stream.<Queue<Lease>>generate(ArrayDeque::new).limit(nodes.count()).toList();

    private final int[] held = new int[nodes.count()];
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private boolean dialling;

    void serve() {
      while (!waiters.isEmpty()) {
        int node = freeNodeFor(waiters.element());
        if (node == Nodes.NONE) return;
        waiters.remove().user().accept(idle.get(node).remove().lend());
      }
    }

    private int freeNodeFor(Waiter waiter) {
      if (nodes.isUp(waiter.leader()) && hasIdle(waiter.leader())) return waiter.leader();
      int wanted = nodes.choose(waiter.failedNode(), this::hasIdle);
      return hasIdle(wanted) ? wanted : nodes.next(this::hasIdle);
    }

    private boolean hasIdle(int node) {
      var spare = idle.get(node);
      while (!spare.isEmpty() && !spare.element().keepIfOpen()) {
        spare.remove();
        held[node]--;
      }
      return !spare.isEmpty();
    }

    private void takeBack(Lease lease) {
      if (lease.keepIfOpen()) idle.get(lease.node()).add(lease);
      else held[lease.node()]--;
      serve();
    }

    /** It also serves, since nothing else would once every node had been down. */
    void fill() {
      serve();
      int node = dialling ? Nodes.NONE : nodes.next(each -> held[each] < connectionsToEachNode);
      if (node == Nodes.NONE) return;
      dialling = true;
      held[node]++;
      dialled.accept(node);
      Lease lease = new Lease(nodes, node, this::takeBack).lend();
      lease.call(
          DIAL,
          new Phases(System.nanoTime()),
          outcome -> {
            dialling = false;
            lease.giveBack(outcome instanceof Outcome.Answered answer && answer.isSuccess());
          });
    }
  }
}
