package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.simulator.world.Boot;
import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Carries attempts from clients to nodes and back, as connections and the gateway would. */
final class Wire {
  static final long ACCOUNT = 7;

  private static final int PATIENCE_MILLIS = 20_000;

  private static final int TRIES = 6;
  private static final int BACK_OFF_MILLIS = 50;

  private final World world;
  private final Dice dice;
  private final Map<Boot, Set<Attempt<?>>> openByBoot = new HashMap<>();
  private int open;

  /** Whether answers get lost, requests straggle, and clients give up early. */
  boolean flaky;

  /** A node that clients stay away from, or 0. */
  int shunned;

  final BackPressure backPressure;

  Wire(World world) {
    backPressure = new BackPressure(world);
    this.world = world;
    dice = world.dice;
  }

  int openAttempts() {
    return open;
  }

  /** A pause between a client's attempts, which counts as an open one. */
  void after(long millis, Runnable next) {
    open++;
    world.simulation.afterMillis(
        millis,
        () -> {
          open--;
          next.run();
        });
  }

  /** Makes a call on the named queue through any node, which follows changes of its route. */
  <R extends Reply> void call(String queue, Call<R> call, Consumer<Answer<R>> done) {
    BiFunction<Queues, Queue, CompletableFuture<R>> step =
        (via, route) -> via.call(route, route.parts().getFirst(), call);
    ask(backend -> route(backend, queue, step, call instanceof Call.Send, TRIES), done);
  }

  /** Repeats a call until it succeeds, and runs the simulation meanwhile. */
  <R extends Reply> R insist(String queue, Call<R> call) {
    long endMillis = world.simulation.nowMillis() + Workload.PATIENCE_MILLIS;
    int shunnedBefore = shunned;
    while (true) {
      Answer<R> answer = world.simulation.await(done -> call(queue, call, done));
      if (answer.ok()) {
        shunned = shunnedBefore;
        return answer.get();
      }
      // A node that is cut off must refuse, which says nothing of the queue.
      if (world.network.isIsolated(answer.node())) shunned = answer.node();
      if (world.simulation.nowMillis() >= endMillis)
        throw new AssertionError("accepted losses: the queue serves: " + answer);
      world.simulation.runFor(100);
    }
  }

  /** Like {@link #call}, on the part that the queue stands for. */
  <R extends Reply> void call(TestQueue queue, Call<R> call, Consumer<Answer<R>> done) {
    onRoute(queue.name(), (via, route) -> via.call(route, queue.part(), call), done);
  }

  <T> void onRoute(
      String queue,
      BiFunction<Queues, Queue, CompletableFuture<T>> step,
      Consumer<Answer<T>> done) {
    ask(backend -> route(backend, queue, step, /* sends= */ false, TRIES), done);
  }

  /** Like the above, for a step that sends messages. */
  <T> void sendOnRoute(
      String queue,
      BiFunction<Queues, Queue, CompletableFuture<T>> step,
      Consumer<Answer<T>> done) {
    ask(backend -> route(backend, queue, step, /* sends= */ true, TRIES), done);
  }

  void update(TestQueue queue, UnaryOperator<QueueSettings> change, Consumer<Answer<Queue>> done) {
    ask(backend -> backend.directory().update(ACCOUNT, queue.name(), change), done);
  }

  /** Goes through any node that listens, and waits for one if there is none. */
  <T> void ask(Function<Backend, CompletableFuture<T>> request, Consumer<Answer<T>> done) {
    var boots =
        world.machines().stream()
            .map(Machine::boot)
            .filter(boot -> boot.isListening() && boot.id() != shunned)
            .toList();
    open++;
    if (boots.isEmpty()) {
      world.simulation.afterMillis(
          dice.between(10, 200),
          () -> {
            open--;
            ask(request, done);
          });
    } else {
      new Attempt<>(dice.anyOf(boots), done).begin(request);
    }
  }

  /** Begins with a route that a listing gave. As a gateway does, it replaces one that is stale. */
  <T> CompletableFuture<T> onListedRoute(
      Backend backend, Queue listed, BiFunction<Queues, Queue, CompletableFuture<T>> step) {
    return step.apply(backend.queues(), listed)
        .exceptionallyCompose(failure ->
            refusalIn(failure) == Refusal.STALE_ROUTE
                ? route(backend, listed.name(), step, /* sends= */ false, TRIES - 1)
                : CompletableFuture.failedFuture(failure));
  }

  /** A calm client also waits out back pressure, as an SDK would. */
  private <T> CompletableFuture<T> route(
      Backend backend,
      String name,
      BiFunction<Queues, Queue, CompletableFuture<T>> step,
      boolean sends,
      int tries) {
    long startNanos = world.nowNanos();
    var parts = new ArrayList<Part>();
    return backend
        .directory()
        .queue(ACCOUNT, name)
        .thenCompose(queue -> {
          parts.addAll(queue.parts());
          return step.apply(backend.queues(), queue);
        })
        .exceptionallyCompose(failure -> {
          var refusal = refusalIn(failure);
          boolean waits =
              refusal != null
                  && refusal.isOverload()
                  && !flaky
                  && backPressure.excuses(sends, parts, startNanos);
          if (tries == 1 || !(waits || refusal == Refusal.STALE_ROUTE))
            return CompletableFuture.failedFuture(failure);
          var waited = new CompletableFuture<Boolean>();
          backend
              .loop()
              .schedule(
                  waits ? dice.between(1, 2 * BACK_OFF_MILLIS) : 0, () -> waited.complete(true));
          return waited.thenCompose(_ -> route(backend, name, step, sends, tries - 1));
        });
  }

  private static Backend forRequest(Backend backend, long arrivedMillis) {
    var queues = new RequestQueues(backend.queues(), arrivedMillis);
    return new Backend(
        backend.loop(),
        backend.calls(),
        queues,
        backend.directory(),
        backend.tenants(),
        backend.admin(),
        backend.usage(),
        backend.rates(),
        backend.version());
  }

  private static @Nullable Refusal refusalIn(@Nullable Throwable failure) {
    var cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof RefusedException refused ? refused.refusal() : null;
  }

  private Set<Attempt<?>> resetOnDeath(Boot boot) {
    var attempts = new LinkedHashSet<Attempt<?>>();
    boot.process().onDeath(() -> attempts.forEach(attempt -> travel(attempt::abandon)));
    return attempts;
  }

  private void travel(Runnable arrival) {
    world.simulation.afterMicros(dice.between(50, 400), arrival);
  }

  private final class Attempt<T> {
    private final Boot boot;
    private final Consumer<Answer<T>> done;
    private final long startNanos = world.nowNanos();
    private final boolean losesAnswer = flaky && dice.oneIn(40);
    private final Set<Attempt<?>> siblings;
    private long datedNanos = startNanos;

    Attempt(Boot boot, Consumer<Answer<T>> done) {
      this.boot = boot;
      this.done = done;
      siblings = openByBoot.computeIfAbsent(boot, Wire.this::resetOnDeath);
    }

    void begin(Function<Backend, CompletableFuture<T>> request) {
      siblings.add(this);
      var backend = boot.node().backend(dice.between(0, world.shape.loops() - 1));
      long straggleMillis = flaky && dice.oneIn(40) ? dice.anyScale(2_000) : 0;
      world.simulation.afterMillis(straggleMillis, () -> travel(() -> arrive(backend, request)));
      world.simulation.afterMillis(
          flaky && dice.oneIn(4) ? 100 + dice.anyScale(3_000) : PATIENCE_MILLIS, this::abandon);
    }

    void abandon() {
      end(null, null);
    }

    /** Like the gateway, this has only the node's own clock to tell how long the request waits. */
    private void arrive(Backend backend, Function<Backend, CompletableFuture<T>> request) {
      long arrivedMillis = backend.loop().clusterClock().nowMillis();
      backend.loop().execute(() -> serve(backend, arrivedMillis, request));
    }

    private void serve(
        Backend backend, long arrivedMillis, Function<Backend, CompletableFuture<T>> request) {
      if (backend.loop().clusterClock().isOlderThan(arrivedMillis, CallLimits.PATIENCE_MILLIS)) {
        travel(this::abandon);
        return;
      }
      var _ =
          request
              .apply(forRequest(backend, arrivedMillis))
              .whenComplete((value, failure) -> {
                long ageMillis = backend.loop().clusterClock().nowMillis() - arrivedMillis;
                if (boot.process().hasBeenSuspended())
                  datedNanos = world.nowNanos() - ageMillis * 1_000_000;
                travel(() -> answered(value, failure));
              });
    }

    /** Runs outside the future, which would swallow a failure of the run. */
    private void answered(@Nullable T value, @Nullable Throwable failure) {
      var refusal = refusalIn(failure);
      if (failure != null && refusal == null)
        throw new AssertionError("a call threw: " + failure, failure);
      if (losesAnswer) abandon();
      else end(value, refusal);
    }

    private void end(@Nullable T value, @Nullable Refusal refusal) {
      if (!siblings.remove(this)) return;
      open--;
      if (refusal != null) {
        world.trace.say("client", "node %d refuses a call: %s", boot.id(), refusal);
        world.trace.count("refused " + refusal, 1);
      }
      done.accept(
          new Answer<>(boot.id(), startNanos, datedNanos, world.nowNanos(), value, refusal));
    }
  }
}
