package com.tidewell.tideq.cluster.hosting;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.queue.Engine;
import com.tidewell.tideq.queue.Transfer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Drives the engine's side of a salvage in short turns, so that no queue holds up the others. */
final class Survivors {
  private static final long TURN_MILLIS = 500;

  private final LocalShard local;

  /** By old subject, since when every try has failed to read its next page. */
  private final Map<Long, Long> unreadableSinceMillis = new HashMap<>();

  private boolean closed;

  Survivors(LocalShard local) {
    this.local = local;
  }

  void close() {
    closed = true;
  }

  /** Takes one turn at the copy, and gives how its last step ended. */
  void copy(Job<?> job, Queue queue, long from, long to, Consumer<Transfer.Outcome> done) {
    var transfer = local.engine().transfer(from, to, queue.settings().rules());
    copyUntil(job, transfer, from, local.loop().nowMillis() + TURN_MILLIS, done);
  }

  boolean holdsMessages(long subject) {
    var stream = local.stream();
    return stream.releasedThrough(subject) < stream.last(subject);
  }

  /** Goes straight to the engine, which leads or fails. A step that fails just stops. */
  void drop(Job<?> job, long subject, Runnable done) {
    if (closed) return;
    unreadableSinceMillis.remove(subject);
    var engine = local.engine();
    engine.handle(
        subject,
        Engine.ANY_VERSION,
        engine.streamMillis() + Job.PATIENCE_MILLIS,
        engine.stateMillis() + Job.PATIENCE_MILLIS,
        new Decoder(new Call.Drop().toBytes()),
        encoded -> {
          if (Reply.decode(new Decoder(encoded.toBytes())) instanceof Reply.Done) resume(job, done);
        });
  }

  private void copyUntil(
      Job<?> job, Transfer transfer, long from, long endMillis, Consumer<Transfer.Outcome> done) {
    long nowMillis = local.loop().nowMillis();
    boolean givesUp =
        nowMillis - unreadableSinceMillis.getOrDefault(from, nowMillis)
            >= Transfer.UNREADABLE_MILLIS;
    transfer.step(
        givesUp,
        outcome -> {
          if (outcome == Transfer.Outcome.UNREADABLE)
            unreadableSinceMillis.putIfAbsent(from, nowMillis);
          else unreadableSinceMillis.remove(from);
          resume(
              job,
              () -> {
                if (outcome == Transfer.Outcome.ADVANCED && local.loop().nowMillis() < endMillis)
                  copyUntil(job, transfer, from, endMillis, done);
                else done.accept(outcome);
              });
        });
  }

  private void resume(Job<?> job, Runnable step) {
    job.resume(() -> {
      if (!closed) step.run();
    });
  }
}
