package com.tidewell.tideq.server.forward;

import com.tidewell.tideq.server.transfer.Crew;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Runs a command's {@link Worker}s, and holds what they share. */
public final class Forwarder {
  final Line line;
  final Handler handler;
  final int batchSize;
  final int leaseSeconds;
  final Consumer<String> notes;
  final QueueFacts queue = new QueueFacts();
  final FinishedJobs finished = new FinishedJobs();
  final AtomicLong done = new AtomicLong();
  final AtomicLong failed = new AtomicLong();

  /** The workers that wait for late deletes, since they cannot put them aside. */
  final AtomicInteger waitingDeletes = new AtomicInteger();

  public Forwarder(
      Line line, Handler handler, int batchSize, int leaseSeconds, Consumer<String> notes) {
    this.line = line;
    this.handler = handler;
    this.batchSize = batchSize;
    this.leaseSeconds = leaseSeconds;
    this.notes = notes;
  }

  public long done() {
    return done.get();
  }

  public long failed() {
    return failed.get();
  }

  /** Until the crew is stopped, or the queue refuses a call for good. */
  public void run(Crew crew) throws IOException {
    crew.run(_ -> {
      try {
        new Worker(this, new Mailbox.Real(), crew::isStopping).run();
      } catch (InterruptedException e) {
        throw new IOException("a batch was given up", e);
      }
    });
  }
}
