package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.simulator.world.World;
import java.util.stream.Stream;

/** A queue that is deep with delayed messages, while large ones pass through it. */
public final class Backlog {
  private static final String QUEUE = "backlog";
  private static final int BATCH = 10;
  private static final int SMALL_BYTES = 8;
  private static final int LARGE_BYTES = 4_000;
  private static final int GAP_MILLIS = 100;

  private final World world;
  private final Wire wire;
  private boolean isStirred;
  private int taken;

  public Backlog(World world, int messages) {
    this.world = world;
    wire = new Wire(world);
    var tenant = new Tenant(new Client(world, world.dice, wire, new History(world)));
    tenant.create(QUEUE, Tenant.rules(false, null));
    for (int sent = 0; sent < messages; sent += BATCH) {
      var _ = wire.insist(QUEUE, send(BATCH, SMALL_BYTES, /* delaySeconds= */ 900));
    }
  }

  /** Begins traffic that never stops, though its sends may be refused. */
  public void stir(int shunnedNode) {
    wire.shunned = shunnedNode;
    isStirred = true;
    passOne();
  }

  public void rest() {
    isStirred = false;
    world.demand("the backlog rests", Workload.PATIENCE_MILLIS, () -> wire.openAttempts() == 0);
  }

  /** How many sends have been taken while it was stirred. */
  public int taken() {
    return taken;
  }

  private Call.Send send(int count, int bytes, int delaySeconds) {
    var body = Bytes.wrap(new byte[bytes]);
    return new Call.Send(
        Stream.generate(
                () -> new Call.Outgoing(Letter.newFirstAttempt(world.dice), delaySeconds, 0, body))
            .limit(count)
            .toList());
  }

  private void passOne() {
    if (!isStirred) return;
    wire.call(
        QUEUE,
        send(1, LARGE_BYTES, 0),
        sent -> {
          if (sent.ok()) taken++;
          long attempt = world.dice.random().nextLong() | 1;
          wire.call(QUEUE, new Call.Receive(BATCH, 5, 0, attempt, false), this::delete);
        });
  }

  private void delete(Answer<Reply.Messages> received) {
    if (!received.ok() || received.get().messages().isEmpty()) {
      wire.after(GAP_MILLIS, this::passOne);
      return;
    }
    var receipts =
        received.get().messages().stream()
            .map(message -> new Receipt(message.sequence(), message.claim()))
            .toList();
    wire.call(QUEUE, new Call.Delete(receipts), _ -> wire.after(GAP_MILLIS, this::passOne));
  }
}
