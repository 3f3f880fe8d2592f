package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.harness.load.Jobs;
import com.tidewell.tideq.harness.load.RecordedHandler;
import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.load.TestQueue;
import com.tidewell.tideq.harness.rig.ForwardProcess;
import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Two {@code tideq forward} commands work one FIFO queue, with jobs that outlast a lease. Nodes
 * hang, each command is cut off, and quotas bite. The history is what the handler saw.
 */
final class Forwarding {
  private static final int BODY_CHARS = 8_000;
  private static final int PLENTY = 100_000;

  private final Run run;
  private final Recording recording;
  private final TestQueue queue;
  private volatile boolean isCalm;

  private Forwarding(Run run) throws IOException {
    this.run = run;
    recording = run.startOneShard();
    queue = recording.queues().create("jobs.fifo");
  }

  static void run(Run run) throws IOException {
    new Forwarding(run).play();
  }

  private void play() throws IOException {
    int jobs = run.size(1_000, 10_000);
    fill(jobs);
    try (var handler = new RecordedHandler(queue, recording.history(), run.report(), this::work);
        var first = start("first", handler);
        var second = start("second", handler)) {
      var commands = List.of(first, second);
      Wait.until("a job to be done", () -> handler.finished() > 0);
      long since = run.report().nowNanos();
      int round = 0;
      do {
        makeFaults(commands.get(round++ % 2));
        run.report().say("%d jobs are done", handler.finished());
      } while (run.report().secondsSince(since) < run.size(0, run.options().seconds()));
      isCalm = true;
      // A receive whose answer was lost hides its group for a lease.
      Wait.atMost(Wait.PATIENCE.multipliedBy(3), () -> handler.finished() == jobs);
      run.report().expect(handler.finished() == jobs, "not every job was done");
      run.report().expect(first.isRunning() && second.isRunning(), "a command has ended");
      commands.forEach(ForwardProcess::stop);
      Wait.until("the commands to end", () -> !first.isRunning() && !second.isRunning());
    }
  }

  /** One batch after another, so that the checker knows their order. */
  private void fill(int jobs) {
    for (int sent = 0; sent < jobs; sent += Jobs.BATCH) {
      var batch = recording.jobs().newMessages(Jobs.BATCH, BODY_CHARS);
      Wait.until("a send", () -> recording.client().send(queue, recording.anyNode(), batch));
    }
  }

  private ForwardProcess start(String name, RecordedHandler handler) throws IOException {
    var arguments = new ArrayList<>(List.of(queue.name(), "--to", handler.url(), "--workers=6"));
    if (run.options().small()) arguments.add("--visibility-seconds=30");
    return new ForwardProcess(
        run.cluster(), queue.tenant().key(), run.options().dir().resolve(name), arguments);
  }

  private boolean work() {
    var random = ThreadLocalRandom.current();
    long mostMillis = random.nextInt(5) == 0 ? run.size(15_000, 120_000) : 2_000;
    long endNanos = run.report().nowNanos() + random.nextLong(mostMillis) * 1_000_000;
    while (!isCalm && run.report().nowNanos() < endNanos) Wait.millis(50);
    return isCalm || run.options().small() || random.nextInt(20) > 0;
  }

  private void makeFaults(ForwardProcess command) throws IOException {
    NodeProcess hung = run.cluster().node(1 + run.random().nextInt(3));
    hung.pause();
    Wait.seconds(run.size(6, 30));
    hung.resume();
    recording.admin().awaitHealth();

    run.report().say("cut a command off");
    command.cutOffFor(run.size(6, 45));

    run.report().say("set quotas");
    recording.admin().limitRates(queue.tenant(), 3, 1_000, 4);
    Wait.seconds(run.size(6, 100));
    recording.admin().limitRates(queue.tenant(), PLENTY, 0, PLENTY);
    Wait.seconds(run.size(0, 10));
  }
}
