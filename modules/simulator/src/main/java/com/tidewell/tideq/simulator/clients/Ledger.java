package com.tidewell.tideq.simulator.clients;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Uses one queue a call at a time, and works out exactly what an accepted loss must leave of it. A
 * send is kept if the survivor's stream has it. A delete or a purge holds if either store has it.
 */
public final class Ledger {
  private static final String QUEUE = "ledger";

  /** Outlasts the run. */
  private static final int HIDDEN_SECONDS = 40_000;

  /** By then the stream has released what was deleted. */
  private static final long SWEEP_MILLIS = 4_000;

  private final World world;
  private final Dice dice;
  private final Wire wire;
  private final int shard;
  private final boolean fifo;
  private final boolean delays;

  /** By serial number. */
  private final NavigableMap<Long, Letter> live = new TreeMap<>();

  /** The live messages whose leases the survivor has. */
  private final Map<Long, Message> leases = new HashMap<>();

  private final Set<Long> claims = new HashSet<>();
  private long lastKey;
  private long lastSerial;

  public Ledger(World world) {
    this.world = world;
    dice = world.dice;
    wire = new Wire(world);
    fifo = dice.oneIn(3);
    delays = !fifo && Workload.hasGroups(world);
    var tenant = new Tenant(new Client(world, dice, wire, new History(world)));
    shard = tenant.create(QUEUE, Tenant.rules(fifo, null)).shard();
  }

  public int shard() {
    return shard;
  }

  /** Says which of the survivor's stores hear of these calls. */
  public void work(boolean streamFollows, boolean stateFollows) {
    boolean keepsDeletes = streamFollows || stateFollows;
    for (int rounds = dice.between(1, 2); rounds > 0; rounds--) {
      for (int sends = dice.between(1, 50); sends > 0; sends--) send(streamFollows);
      if (Workload.hasRemovals(world)) deleteSomeById(keepsDeletes);
      awaitDelays();
      for (int receives = dice.between(1, 8); receives > 0; receives--) {
        for (var message : receive()) {
          if (dice.oneIn(4)) {
            if (stateFollows && live.containsKey(message.serial()))
              leases.put(message.serial(), message);
          } else {
            delete(message);
            if (keepsDeletes) live.remove(message.serial());
          }
        }
      }
      if (dice.oneIn(8)) {
        call(new Call.Purge(Letter.newDedupKey(dice)));
        if (keepsDeletes) live.clear();
      }
    }
    leases.keySet().retainAll(live.keySet());
    // Now and then for so long that the records of deleted messages are retired.
    world.simulation.runFor(dice.oneIn(30) ? 400_000 : SWEEP_MILLIS);
    // These may wake only once the survivor's stream has fallen behind.
    for (int sends = delays ? 10 : 0; sends > 0; sends--) send(streamFollows);
  }

  /** For a cluster that has recovered. */
  public void demandExactly() {
    awaitDelays();
    var listed = call(new Call.ListMessages(0, 10_000)).messages();
    var serials = listed.stream().map(Reply.Listed::serial).toList();
    require(serials.containsAll(live.keySet()), "whatever the survivor holds is kept");
    require(serials.size() == live.size(), "whatever it knows to be gone stays gone");
    for (var each : listed) {
      boolean isLeased = leases.containsKey(each.serial());
      require(isLeased == (each.state() == Message.State.IN_FLIGHT), "its leases are kept");
    }
    var counts = call(new Call.Count());
    require(
        counts.inFlight() == leases.size() && counts.visible() == live.size() - leases.size(),
        "counts are exact");
    world.trace.count("messages kept through a loss", live.size());
  }

  /** Old receipts must still delete, and all else must come once, with the ID that it had. */
  public void drain() {
    for (var serial : List.copyOf(live.keySet())) {
      var held = leases.remove(serial);
      if (held == null) continue;
      delete(held);
      live.remove(serial);
    }
    for (var messages = receive(); !messages.isEmpty(); messages = receive()) {
      for (var message : messages) {
        require(live.containsKey(message.serial()), "a message comes once");
        var letter = Objects.requireNonNull(live.remove(message.serial()));
        require(letter.key() == Letter.keyIn(message.payload()), "a message keeps its ID");
        require(
            !fifo
                || live.headMap(message.serial()).values().stream()
                    .noneMatch(older -> older.group() == letter.group()),
            "a group keeps its order");
        delete(message);
      }
    }
    require(live.isEmpty(), "every message is delivered");
  }

  private void deleteSomeById(boolean isKept) {
    for (long serial : List.copyOf(live.descendingKeySet())) {
      if (!dice.oneIn(8)) continue;
      for (var message : call(new Call.Get(serial)).messages()) {
        if (message.state() == Message.State.IN_FLIGHT) continue;
        var outcome = call(Call.Remove.deleting(message)).outcome();
        require(outcome == Reply.Removal.Outcome.DONE, "a free message can be deleted by its ID");
        if (isKept) live.remove(serial);
      }
    }
  }

  private void awaitDelays() {
    if (delays) world.simulation.runFor(2_000);
  }

  private void send(boolean isKept) {
    int group = fifo ? dice.between(1, 20) : 0;
    var letter = Letter.write(++lastKey, Letter.newFirstAttempt(dice), group, 0, dice);
    if (delays && dice.oneIn(2)) letter = letter.asleepFor(1);
    long serial = call(letter.alone()).sequences().getFirst();
    require(serial > lastSerial, "serial numbers rise, also past those that were lost");
    lastSerial = serial;
    if (isKept) live.put(serial, letter);
  }

  private List<Message> receive() {
    long attempt = dice.random().nextLong() | 1;
    var messages = new ArrayList<Message>();
    for (var message : call(new Call.Receive(10, HIDDEN_SECONDS, 0, attempt, true)).messages()) {
      require(claims.add(message.claim()), "no receipt is given out twice");
      require(!leases.containsKey(message.serial()), "a held job gets no second worker");
      messages.add(message);
    }
    return messages;
  }

  private void delete(Message message) {
    var receipt = new Receipt(message.sequence(), message.claim());
    var verdict = call(new Call.Delete(List.of(receipt))).verdicts().getFirst();
    require(verdict == Reply.Verdict.OK, "the holder of a lease can delete");
  }

  /** Every call here can be repeated. */
  @CanIgnoreReturnValue
  private <R extends Reply> R call(Call<R> call) {
    return wire.insist(QUEUE, call);
  }

  private static void require(boolean holds, String promise) {
    if (!holds) throw new AssertionError("accepted losses: " + promise);
  }
}
