package com.tidewell.tideq.bench;

import com.tidewell.tideq.client.Outcome;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Writes what ended in each tenth of a second as a line of JSON, to show where a stall went. */
final class Timeline implements AutoCloseable {
  private static final long STEP_NANOS = 100_000_000;

  /**
   * One step.
   *
   * @param atMillis the time of day at its end
   * @param served calls by the endpoint of the node whose shard answered them
   * @param faulty calls of which any attempt went through a node that was named as faulty
   */
  private record Row(
      long atMillis,
      long messages,
      long backlog,
      long failedAttempts,
      Percentiles send,
      Percentiles sendToReceive,
      Percentiles delete,
      Percentiles lateStart,
      SortedMap<String, Long> served,
      CallTally.Step healthy,
      CallTally.Step faulty) {}

  private final PrintWriter out;
  private final Map<String, LongAdder> served = new ConcurrentHashMap<>();
  private final CallTally healthy = new CallTally();
  private final CallTally faulty = new CallTally();
  private volatile BitSet faultyNodes = new BitSet();
  private volatile Set<Integer> faultyBehindBalancer = Set.of();
  private long lastNanos = System.nanoTime();
  private long lastDone;
  private long lastFailed;

  Timeline(Path file) throws IOException {
    out = new PrintWriter(Files.newBufferedWriter(file), /* autoFlush= */ true);
  }

  /** A node is known by its index in {@code ids}. */
  void nameFaulty(List<Integer> ids, Set<Integer> faultyIds) {
    var named = new BitSet();
    for (int node = 0; node < ids.size(); node++)
      named.set(node, faultyIds.contains(ids.get(node)));
    faultyNodes = named;
    faultyBehindBalancer = named.isEmpty() ? Set.copyOf(faultyIds) : Set.of();
  }

  private boolean isFaulty(int node) {
    return faultyNodes.get(node);
  }

  /** A balancer names the node of each answer. An attempt that it cuts is laid to the fault. */
  boolean metFaultyNode(int node, Outcome outcome) {
    if (faultyBehindBalancer.isEmpty()) return isFaulty(node);
    return !(outcome instanceof Outcome.Answered answer)
        || faultyBehindBalancer.contains(answer.viaId());
  }

  CallTally through(int node) {
    return calls(isFaulty(node));
  }

  CallTally calls(boolean metFaultyNode) {
    return metFaultyNode ? faulty : healthy;
  }

  /** Any thread may call. */
  void servedBy(String endpoint) {
    served.computeIfAbsent(endpoint, _ -> new LongAdder()).increment();
  }

  boolean isDue() {
    return System.nanoTime() - lastNanos >= STEP_NANOS;
  }

  /** Takes the totals of messages and of failed attempts. */
  void write(Tally tally, long done, long backlog, long failed) {
    var calls = new TreeMap<String, Long>();
    served.forEach((endpoint, count) -> calls.put(endpoint, count.sumThenReset()));
    var row =
        new Row(
            System.currentTimeMillis(),
            done - lastDone,
            backlog,
            failed - lastFailed,
            tally.send.step(),
            tally.sendToReceive.step(),
            tally.delete.step(),
            tally.lateStart.step(),
            calls,
            healthy.step(),
            faulty.step());
    out.println(Json.MAPPER.writeValueAsString(row));
    lastNanos = System.nanoTime();
    lastDone = done;
    lastFailed = failed;
  }

  @Override
  public void close() {
    out.close();
  }
}
