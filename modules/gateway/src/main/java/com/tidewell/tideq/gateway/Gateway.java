package com.tidewell.tideq.gateway;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.gateway.auth.Credentials;
import com.tidewell.tideq.gateway.federation.Issuers;
import com.tidewell.tideq.gateway.http.AnswerBudget;
import com.tidewell.tideq.gateway.http.ConnectionBudget;
import com.tidewell.tideq.gateway.http.Connections;
import com.tidewell.tideq.gateway.http.MemoryBudget;
import com.tidewell.tideq.gateway.tenancy.Billing;
import com.tidewell.tideq.gateway.tenancy.CallerRoom;
import com.tidewell.tideq.gateway.tenancy.Usage;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The SQS API of one node. */
public final class Gateway {
  private final GatewaySettings settings;
  private final MemoryBudget budget;
  private final ConnectionBudget footprints;
  private final AnswerBudget answers;
  private final Usage usage;
  private final CallerRoom callerRoom;
  private final Issuers issuers = new Issuers();
  private final Pages pages;
  private final Consumer<Traffic> watcher;
  private final Map<Loop, Connections> loops = new ConcurrentHashMap<>();
  private final Map<Loop, Supplier<CompletableFuture<?>>> handOvers = new ConcurrentHashMap<>();

  /** The watcher is given the counters of each loop, as it starts to serve. */
  public Gateway(GatewaySettings settings, Pages pages, Consumer<Traffic> watcher) {
    this.pages = pages;
    this.watcher = watcher;
    this.settings = settings;
    budget = new MemoryBudget(settings.maxHeldBytes());
    footprints = new ConnectionBudget(settings.connectionBytes(), settings.maxConnections());
    answers = new AnswerBudget(settings.maxHeldBytes());
    // The budget counts a body twice, so calls that wait can take half of it.
    usage = new Usage();
    callerRoom = new CallerRoom(settings.callerBytes());
  }

  /** Starts watching a loop for pauses, so that one before its first connection is noticed too. */
  public void attach(Backend backend) {
    backend.loop().execute(() -> connectionsOf(backend));
  }

  /**
   * Serves a connection. Call it on the channel's event loop, which is the backend's loop.
   *
   * @param moveAway run if this loop lets go of it between two calls, to serve it on another
   */
  public void serve(Channel channel, Backend backend, Runnable moveAway) {
    connectionsOf(backend).accept(channel, moveAway);
  }

  /**
   * Sends clients elsewhere without failing their calls: each answer closes its connection. The
   * future never completes while one is idle or holds a long poll, so wait only for a while.
   */
  public CompletableFuture<Void> windDown() {
    return onEachLoop(Connections::windDown);
  }

  /** See {@link Connections#letClientsLeave}. Safe for any thread. */
  public CompletableFuture<Void> letClientsLeave() {
    return onEachLoop(Connections::letClientsLeave);
  }

  /**
   * Ends once the node's next checkpoint would have every call that has been answered, and the
   * catalog has their keys' last uses.
   */
  public CompletableFuture<Void> handOnUsage() {
    return CompletableFuture.allOf(
        handOvers.entrySet().stream()
            .map(each ->
                CompletableFuture.completedFuture(each.getValue())
                    .thenComposeAsync(Supplier::get, each.getKey()))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> onEachLoop(BiConsumer<Connections, Runnable> step) {
    var ends = new ArrayList<CompletableFuture<Boolean>>();
    loops.forEach((loop, connections) -> {
      var end = new CompletableFuture<Boolean>();
      loop.execute(() -> step.accept(connections, () -> end.complete(true)));
      ends.add(end);
    });
    return CompletableFuture.allOf(ends.toArray(CompletableFuture<?>[]::new));
  }

  /** Each tenant's calls, by account. Safe for any thread. */
  public Map<Long, Usage.Totals> callsByTenant() {
    return usage.totals();
  }

  /** The credentials that sign admin actions, until they are rotated. */
  public static AccessKey adminKey(Bytes clusterSecret) {
    return Credentials.founding(clusterSecret);
  }

  @CanIgnoreReturnValue
  private Connections connectionsOf(Backend backend) {
    return loops.computeIfAbsent(
        backend.loop(),
        loop -> {
          var traffic = new Traffic();
          watcher.accept(traffic);
          var billing = new Billing(loop, backend.usage());
          handOvers.put(
              loop,
              () ->
                  CompletableFuture.allOf(
                      billing.handOn(), backend.tenants().recordUses().exceptionally(_ -> null)));
          return new Connections(
              loop,
              budget,
              footprints,
              answers,
              new Dispatcher(
                  settings, backend, budget, usage, callerRoom, billing, issuers, pages, traffic));
        });
  }
}
