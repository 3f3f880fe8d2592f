package com.tidewell.tideq.harness.stress;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.tidewell.tideq.harness.rig.Fabric;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What generators saw between two times of day. A call counts when it ends. Latencies are those of
 * sends and deletes, since a receive also waits for its message.
 */
record Timeline(List<Step> steps, long fromMillis, long toMillis) {
  /**
   * A tenth of a second in one generator.
   *
   * @param served calls by the node whose shard answered them
   * @param slowMillis the time of slow calls through healthy nodes, by its phase
   */
  record Step(
      Path part,
      long atMillis,
      long messages,
      long backlog,
      long failedAttempts,
      long newConnections,
      double lateStartMillis,
      Latencies healthySends,
      Latencies healthyDeletes,
      Latencies faultyCalls,
      Multiset<String> served,
      Multiset<String> slowMillis) {
    static Step of(Path part, JsonNode row) {
      JsonNode healthy = row.path("healthy");
      JsonNode faulty = row.path("faulty");
      Multiset<String> served = HashMultiset.create();
      row.path("served")
          .forEachEntry((url, calls) -> served.add(URI.create(url).getHost(), calls.asInt()));
      Multiset<String> slowMillis = HashMultiset.create();
      healthy
          .at("/slow/millis")
          .forEachEntry((phase, millis) -> slowMillis.add(phase, Math.max(0, millis.asInt())));
      return new Step(
          part,
          row.path("atMillis").asLong(),
          row.path("messages").asLong(),
          row.path("backlog").asLong(),
          row.path("failedAttempts").asLong(),
          healthy.path("newConnections").asLong() + faulty.path("newConnections").asLong(),
          row.path("lateStart").path("max").asDouble(0),
          Latencies.of(healthy.path("send")),
          Latencies.of(healthy.path("delete")),
          Latencies.sum(Stream.of("send", "delete").map(faulty::path).map(Latencies::of)),
          served,
          slowMillis);
    }
  }

  /** Reads from the end, so that little is parsed beside the running generators. */
  static Timeline read(List<Path> parts, long fromMillis) throws IOException {
    long toMillis = System.currentTimeMillis();
    var steps = new ArrayList<Step>();
    for (Path part : parts) {
      String text = Files.readString(part);
      text.substring(0, text.lastIndexOf('\n') + 1).lines().toList().reversed().stream()
          .map(line -> Step.of(part, JsonMapper.shared().readTree(line)))
          .takeWhile(step -> step.atMillis > fromMillis)
          .forEach(steps::add);
    }
    return new Timeline(steps.reversed(), fromMillis, toMillis);
  }

  Timeline between(long from, long to) {
    return new Timeline(
        steps.stream().filter(step -> step.atMillis > from && step.atMillis <= to).toList(),
        from,
        to);
  }

  Timeline from(long millis) {
    return between(millis, toMillis);
  }

  Timeline until(long millis) {
    return between(fromMillis, millis);
  }

  /** Every span of that length that starts on a whole second of this one. */
  Stream<Timeline> windows(int seconds) {
    long length = seconds * 1000L;
    return LongStream.iterate(
            fromMillis, start -> start + length <= toMillis, start -> start + 1000)
        .mapToObj(start -> between(start, start + length));
  }

  /**
   * The seconds after which it holds in every window of that length: infinite, if not in the last.
   */
  double secondsUntilAlways(int windowSeconds, Predicate<Timeline> holds) {
    List<Boolean> held = windows(windowSeconds).map(holds::test).toList();
    int first = held.lastIndexOf(false) + 1;
    return first == held.size() ? Double.POSITIVE_INFINITY : first;
  }

  /** The seconds until the first window of that length in which it holds, or infinity. */
  double secondsUntil(int windowSeconds, Predicate<Timeline> holds) {
    int first = windows(windowSeconds).map(holds::test).toList().indexOf(true);
    return first < 0 ? Double.POSITIVE_INFINITY : first;
  }

  long sum(ToLongFunction<Step> count) {
    return steps.stream().mapToLong(count).sum();
  }

  /** Messages a second that were both acknowledged and deleted. */
  double goodput() {
    return sum(Step::messages) * 1000.0 / (toMillis - fromMillis);
  }

  /** Messages that were due but not complete, at the end. */
  long backlog() {
    var last = new HashMap<Path, Long>();
    steps.forEach(step -> last.put(step.part, step.backlog));
    return last.values().stream().mapToLong(Long::longValue).sum();
  }

  Latencies healthySends() {
    return Latencies.sum(steps.stream().map(Step::healthySends));
  }

  Latencies healthyCalls() {
    return Latencies.sum(
        steps.stream().flatMap(step -> Stream.of(step.healthySends, step.healthyDeletes)));
  }

  /** Those of which any attempt went through a node that was named as faulty. */
  Latencies faultyCalls() {
    return Latencies.sum(steps.stream().map(Step::faultyCalls));
  }

  /** The generators' own part in the latency of a send, at its worst. */
  double lateStartMillis() {
    return steps.stream().mapToDouble(Step::lateStartMillis).max().orElse(0);
  }

  /** How much was dialled, and where the calls that took over 100 ms spent their time. */
  String causes() {
    var millis = new TreeMap<String, Long>();
    for (Step step : steps)
      step.slowMillis.forEachEntry((phase, count) -> millis.merge(phase, (long) count, Long::sum));
    long total = millis.values().stream().mapToLong(Long::longValue).sum();
    return millis.entrySet().stream()
        .filter(phase -> 20 * phase.getValue() > total)
        .map(phase -> " %s %d%%".formatted(phase.getKey(), 100 * phase.getValue() / total))
        .collect(Collectors.joining("", "dials " + sum(Step::newConnections) + " [", " ]"))
        .toLowerCase(Locale.ROOT);
  }

  /** The share of all calls that shards led by that node answered. */
  double percentLedBy(int node) {
    String address = Fabric.addressOf(node);
    return 100.0
        * sum(step -> step.served.count(address))
        / Math.max(1, sum(step -> step.served.size()));
  }
}
