package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Orphans;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One tenant's queues that a lost catalog takes with it, and another tenant's creations that were
 * never answered. The first must get every message back, and the second none of them.
 */
public final class ForgottenQueues {
  private static final long OWNER = 8;
  private static final long STRANGER = 9;
  private static final long PATIENCE_MILLIS = 60_000;
  private static final QueueSettings SETTINGS =
      QueueSettings.plain(Tenant.rules(false, null), 30, 1 << 20);

  private final World world;
  private final Dice dice;
  private final List<String> unanswered = new ArrayList<>();

  /** By queue, the key of the message in each of its parts. */
  private final Map<String, List<Long>> sent = new TreeMap<>();

  private long lastKey;

  /** Call it on a sound cluster. */
  public ForgottenQueues(World world) {
    this.world = world;
    dice = world.dice;
    var tenant = new com.tidewell.tideq.api.Tenant("owner", OWNER);
    var key = new TenantKey("owner", Bytes.utf8("sealed"), OWNER, Scope.ALL, 0, TenantKey.NEVER);
    var _ = ask(anyMachine(), backend -> backend.tenants().create(tenant, key));
    // Every copy is to have the tenant.
    world.simulation.runFor(2_000);
  }

  public void beginCreations(Machine via) {
    for (int count = dice.between(0, 6); count > 0; count--) {
      String name = "unanswered-" + count;
      unanswered.add(name);
      var _ = begin(via, backend -> backend.directory().create(STRANGER, name, SETTINGS));
    }
  }

  public void createAndFill(Machine via) {
    for (int count = dice.between(1, 3); count > 0; count--) {
      String name = "forgotten-" + count;
      var settings = SETTINGS.withWidth(dice.between(1, Math.min(2, world.shape.shards())));
      Queue queue = ask(via, backend -> backend.directory().create(OWNER, name, settings));
      var keys = new ArrayList<Long>();
      for (var part : queue.parts()) {
        var send = Letter.plain(++lastKey, dice).alone();
        var _ = ask(via, backend -> backend.queues().call(queue, part, send));
        keys.add(lastKey);
      }
      sent.put(name, keys);
    }
  }

  /** Call it once the cluster is sound again. It leaves no message and no orphan. */
  public void demandThemBack() {
    for (String name : unanswered) {
      Queue queue =
          ask(anyMachine(), backend -> backend.directory().create(STRANGER, name, SETTINGS));
      require(takeAll(queue).isEmpty(), "a queue has no message of another tenant's");
    }
    for (var found : listOrphans()) {
      var orphan = found.orphan();
      var owner = orphan.owner();
      require(owner != null && sent.containsKey(owner.name()), "only lost queues are orphans");
      world.trace.count("orphans", 1);
      var _ =
          ask(
              anyMachine(),
              backend -> backend.admin().orphans().restore(orphan.id(), null, null, _ -> SETTINGS));
    }
    sent.forEach((name, keys) -> {
      Queue queue = ask(anyMachine(), backend -> backend.directory().queue(OWNER, name));
      require(takeAll(queue).equals(keys), "a restored orphan has all its messages, once");
    });
    require(listOrphans().isEmpty(), "a restored orphan is none");
  }

  private List<Orphans.Counted> listOrphans() {
    Orphans.Listing listing = ask(anyMachine(), backend -> backend.admin().orphans().list());
    require(listing.silentShards().isEmpty(), "sound shards list their subjects");
    return listing.orphans();
  }

  private List<Long> takeAll(Queue queue) {
    var keys = new ArrayList<Long>();
    for (var part : queue.parts()) {
      var receive = new Call.Receive(10, 600, 0, dice.random().nextLong() | 1, true);
      Reply.Messages reply =
          ask(anyMachine(), backend -> backend.queues().call(queue, part, receive));
      for (var message : reply.messages()) {
        keys.add(Letter.keyIn(message.payload()));
        var delete = new Call.Delete(List.of(new Receipt(message.sequence(), message.claim())));
        var _ = ask(anyMachine(), backend -> backend.queues().call(queue, part, delete));
      }
    }
    return keys;
  }

  private Machine anyMachine() {
    return dice.anyOf(world.machines());
  }

  private <T> T ask(Machine via, Function<Backend, CompletableFuture<T>> request) {
    var answer = begin(via, request);
    world.demand("a call is answered", PATIENCE_MILLIS, answer::isDone);
    if (answer.isCompletedExceptionally())
      throw new AssertionError("orphans: a call failed: " + answer.exceptionNow());
    return answer.join();
  }

  private <T> CompletableFuture<T> begin(
      Machine via, Function<Backend, CompletableFuture<T>> request) {
    var backend = via.boot().node().backend(0);
    return world.simulation.await(
        begun -> backend.loop().execute(() -> begun.accept(request.apply(backend))));
  }

  private static void require(boolean holds, String promise) {
    if (!holds) throw new AssertionError("orphans: " + promise);
  }
}
