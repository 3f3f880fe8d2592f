package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.raft.Epoch;
import com.tidewell.tideq.simulator.world.World;
import com.tidewell.tideq.stream.Stream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Remembers every message ID, receipt and subject that a cluster has handed out, also those that a
 * restore has made it forget. The history cannot follow these queues, as a restore breaks its
 * promises. All calls are for a healthy cluster.
 */
public final class Handouts {
  private static final String QUEUE = "restored";
  private static final String DEAD_LETTERS = "restored-dead";
  private static final int BATCH = 10;

  /** Outlasts the run. */
  private static final int HIDDEN_SECONDS = 40_000;

  private record Id(long subject, long serial) {}

  private final World world;
  private final Wire wire;
  private final Tenant tenant;
  private final Map<Id, Long> keyById = new HashMap<>();
  private final Set<Receipt> receipts = new HashSet<>();
  private final Set<Long> subjects = new HashSet<>();

  /** What has been handed out since the backup or the latest restore. */
  private final List<Id> recentIds = new ArrayList<>();

  private final List<Receipt> recentReceipts = new ArrayList<>();
  private final Part part;
  private final Letter stored;
  private final long storedSerial;
  private final Receipt held;
  private long lastKey;
  private long lastSerial;

  /** Leaves one message in flight and some waiting, for a backup to hold. */
  public Handouts(World world) {
    this.world = world;
    wire = new Wire(world);
    tenant = new Tenant(new Client(world, world.dice, wire, new History(world)));
    var deadLetters = create(DEAD_LETTERS, Tenant.rules(false, null));
    part = create(QUEUE, Tenant.rules(false, new Rules.DeadLetter(deadLetters, 1)));
    stored = Letter.plain(++lastKey, world.dice);
    storedSerial = send(stored);
    held = receiptOf(receive(QUEUE).getFirst());
    receipts.add(held);
    sendSome();
    recentIds.clear();
  }

  /**
   * Uses the cluster as it has come back from the backup.
   *
   * @param clocksAreRight only then must new serial numbers be above the forgotten ones
   */
  public void useAfterRestore(boolean clocksAreRight) {
    var forgottenIds = List.copyOf(recentIds);
    var forgottenReceipts = List.copyOf(recentReceipts);
    recentIds.clear();
    recentReceipts.clear();
    if (!clocksAreRight || isBackupFromTheFuture()) lastSerial = storedSerial;

    require(send(stored) == storedSerial, "a stored dedup key keeps its message's ID");
    sendSome();
    for (var listed : call(QUEUE, new Call.ListMessages(0, 1_000)).messages()) {
      require(
          keyById.containsKey(new Id(part.subject(), listed.serial())),
          "a stored message keeps its ID");
    }
    for (var id : forgottenIds) {
      require(
          call(QUEUE, new Call.Get(id.serial)).messages().isEmpty(),
          "a forgotten ID names no message");
    }
    var received = receive(QUEUE).stream().map(Handouts::receiptOf).toList();
    for (var receipt : received) require(receipts.add(receipt), "no receipt is given out twice");
    recentReceipts.addAll(received);
    for (var receipt : forgottenReceipts)
      require(!deletes(receipt), "a forgotten receipt deletes nothing");
    require(deletes(held), "a receipt that the backup holds stays valid");
    sendToDeadLetters(received.getLast());
    create("restored-" + subjects.size(), Tenant.rules(false, null));
  }

  /**
   * Whether an epoch before the backup began under a clock that was ahead of the time now. Numbers
   * that run ahead with no clock to blame are no excuse.
   */
  private boolean isBackupFromTheFuture() {
    if (!world.trace.tally().containsKey("fault: clock jump")) return false;
    long wallMillis = world.machines().getFirst().boot().node().backend(0).loop().wallMillis();
    return storedSerial > new Epoch(wallMillis, 0).skipFrom(0, Stream.SERIAL_BITS_PER_MILLI);
  }

  private void sendToDeadLetters(Receipt receipt) {
    call(QUEUE, new Call.ChangeVisibility(List.of(new Call.Change(receipt, 0))));
    for (int tries = 0; tries < 100; tries++) {
      receive(QUEUE);
      if (!receive(DEAD_LETTERS).isEmpty()) return;
      world.simulation.runFor(100);
    }
    require(false, "a dead letter arrives");
  }

  private Part create(String name, Rules rules) {
    var created = tenant.create(name, rules);
    require(subjects.add(created.subject()), "no subject is given out twice");
    return created;
  }

  private void sendSome() {
    for (int count = world.dice.between(1, 4); count > 0; count--)
      send(Letter.plain(++lastKey, world.dice));
  }

  private long send(Letter letter) {
    long serial = call(QUEUE, letter.alone()).sequences().getFirst();
    var id = new Id(part.subject(), serial);
    var earlier = keyById.putIfAbsent(id, letter.key());
    require(earlier == null || earlier == letter.key(), "no ID is given out twice");
    if (earlier == null) {
      require(serial > lastSerial, "FIFO sequence numbers rise");
      lastSerial = serial;
      recentIds.add(id);
    }
    return serial;
  }

  private List<Message> receive(String queue) {
    long attempt = world.dice.random().nextLong() | 1;
    var messages =
        call(queue, new Call.Receive(BATCH, HIDDEN_SECONDS, 0, attempt, false)).messages();
    for (var message : messages) {
      var origin = message.origin();
      var id =
          origin == null
              ? new Id(part.subject(), message.serial())
              : new Id(origin.idSubject(), origin.idSequence());
      require(
          Long.valueOf(Letter.keyIn(message.payload())).equals(keyById.get(id)),
          "a message has the ID that it was sent with");
    }
    return messages;
  }

  private boolean deletes(Receipt receipt) {
    return call(QUEUE, new Call.Delete(List.of(receipt))).verdicts().getFirst() == Reply.Verdict.OK;
  }

  private static Receipt receiptOf(Message message) {
    return new Receipt(message.sequence(), message.claim());
  }

  private <R extends Reply> R call(String queue, Call<R> call) {
    Answer<R> answer = world.simulation.await(done -> wire.call(queue, call, done));
    require(answer.ok(), "a restored cluster serves: " + answer);
    return answer.get();
  }

  private static void require(boolean holds, String promise) {
    if (!holds) throw new AssertionError("restores: " + promise);
  }
}
