package com.tidewell.tideq.harness.load;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.support.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * Clients of one queue that each have a send under way at a fault, and all resend it. Each has its
 * own connection, so they are spread over several processes and nodes.
 */
public final class Storm implements AutoCloseable {
  /**
   * Who takes part.
   *
   * @param redials whether each resends on a new connection
   */
  public record Crowd(int processes, int clientsEach, boolean redials) {}

  private final List<StormProcess> processes = new ArrayList<>();
  private final SetMultimap<Long, Long> idsByKey = HashMultimap.create();
  private final int clients;
  private final Recording recording;
  private final TestQueue queue;
  private final Report report;
  private long faultNanos;

  /** Returns once all have connected. */
  public Storm(
      Crowd crowd, Recording recording, TestQueue queue, Path clusterFile, Path dir, Report report)
      throws IOException {
    clients = crowd.processes * crowd.clientsEach;
    this.recording = recording;
    this.queue = queue;
    this.report = report;
    try {
      for (int i = 0; i < crowd.processes; i++) {
        processes.add(
            new StormProcess(
                new StormClients.Plan(
                    clusterFile.toString(),
                    dir.resolve("storm" + i).toString(),
                    report.originNanos(),
                    StormClients.Target.of(queue),
                    recording.jobs().reserveKeys(crowd.clientsEach),
                    crowd.clientsEach,
                    crowd.redials)));
      }
      awaitAll(StormClients.CONNECTED);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Has all send, brings the fault about once some are answered, and has all resend. */
  public void breakWith(Runnable fault) throws IOException {
    processes.forEach(StormProcess::proceed);
    processes.getFirst().await(StormClients.SOME_ANSWERED);
    faultNanos = report.nowNanos();
    fault.run();
    processes.forEach(StormProcess::proceed);
  }

  public double secondsSinceFault() {
    return report.secondsSince(faultNanos);
  }

  /**
   * Adds the clients' calls to the history, and returns how long after the fault each later send
   * was acknowledged, in nanoseconds. An answer that was on its way says nothing of the failover.
   */
  public LongSummaryStatistics awaitResends() throws IOException {
    awaitAll(StormClients.RESENT);
    var afterNanos = new LongSummaryStatistics();
    for (StormProcess process : processes) {
      process.readHistory(event -> {
        recording.history().add(event);
        if (event instanceof Event.Send send && send.call().ok()) {
          idsByKey.put(send.key(), send.messageId());
          if (send.call().startNanos() > faultNanos)
            afterNanos.accept(send.call().endNanos() - faultNanos);
        }
      });
    }
    return afterNanos;
  }

  /** Fails the run unless each client made one message, and was told one ID. */
  public void check() {
    long depth = recording.depth(queue);
    report.expect(depth == clients, "%d clients made %d messages".formatted(clients, depth));
    report.expect(
        idsByKey.size() == clients,
        "%d clients were told %d IDs".formatted(clients, idsByKey.size()));
  }

  private void awaitAll(String stage) throws IOException {
    for (StormProcess process : processes) {
      process.await(stage);
    }
  }

  @Override
  public void close() {
    processes.forEach(StormProcess::kill);
  }
}
