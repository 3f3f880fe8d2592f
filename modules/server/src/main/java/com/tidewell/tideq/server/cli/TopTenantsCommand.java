package com.tidewell.tideq.server.cli;

import static java.util.Objects.requireNonNull;

import com.tidewell.tideq.gateway.tenancy.Usage.Totals;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.monitor.MetricsToken;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(name = "top", description = "Watch all nodes briefly, and list the busiest tenants.")
final class TopTenantsCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Pattern SAMPLE =
      Pattern.compile("tideq_tenant_(calls|request_bytes)_total\\{tenant=\"(.*)\"} (\\S+)");

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "How long to watch (${DEFAULT-VALUE}).")
  private int seconds = 3;

  @Option(names = "--limit", paramLabel = "N", description = "How many (${DEFAULT-VALUE}).")
  private int limit = 10;

  @Option(names = "--by-bytes", description = "Rank by bytes, and not by calls.")
  private boolean byBytes;

  @ParentCommand private @Nullable TenantCommand parent;
  @Mixin private Output output = new Output();

  /** One node's counters, by tenant. */
  private record Reading(long nanos, Map<String, Totals> totals) {}

  private record Rate(String name, double calls, double bytes) {
    Rate plus(Rate other) {
      return new Rate(name, calls + other.calls, bytes + other.bytes);
    }
  }

  @Override
  public Integer call() {
    UserException.require(seconds > 0 && limit > 0, "--seconds and --limit must be at least 1");
    var nodes = tideq().admin("ListNodes", Map.of()).path("nodes").valueStream().toList();
    String token = MetricsToken.of(tideq().adminKey().secretKey());
    var rates = new HashMap<String, Rate>();
    var answer = JsonMapper.shared().createObjectNode();
    var silent = answer.putArray("silentNodes");
    try (var http = Readiness.httpClient(tideq().cluster().trust())) {
      var watches = nodes.stream().map(node -> watch(http, node, token)).toList();
      for (int i = 0; i < nodes.size(); i++) {
        var seen = watches.get(i).join();
        if (seen.isEmpty()) silent.add(nodes.get(i).path("id"));
        seen.orElse(List.of()).forEach(rate -> rates.merge(rate.name, rate, Rate::plus));
      }
    }
    UserException.require(silent.size() < nodes.size(), "no node gave its /metrics/tenants.");
    var listed = answer.putArray("tenants");
    rates.values().stream()
        .filter(rate -> rate.calls > 0)
        .sorted(Comparator.comparingDouble(rate -> byBytes ? -rate.bytes : -rate.calls))
        .limit(limit)
        .forEach(rate ->
            listed
                .addObject()
                .put("name", rate.name)
                .put("callsPerSecond", rate.calls)
                .put("requestBytesPerSecond", rate.bytes));
    output.print(answer, _ -> listed.isEmpty() ? "No tenant called." : table(listed));
    if (!silent.isEmpty())
      output.note(
          "Calls to these nodes are left out, as they did not answer: " + Table.joined(silent));
    return 0;
  }

  private Tideq tideq() {
    return requireNonNull(parent).tideq();
  }

  /** Empty if the node does not answer. */
  private CompletableFuture<Optional<List<Rate>>> watch(
      HttpClient http, JsonNode node, String token) {
    var request =
        HttpRequest.newBuilder(
                URI.create(node.path("endpoint").asString()).resolve("/metrics/tenants"))
            .header("Authorization", "Bearer " + token)
            .timeout(TIMEOUT)
            .build();
    return read(http, request)
        .thenComposeAsync(
            before -> read(http, request).thenApply(after -> Optional.of(rates(before, after))),
            CompletableFuture.delayedExecutor(seconds, TimeUnit.SECONDS))
        .exceptionally(_ -> Optional.empty());
  }

  private static CompletableFuture<Reading> read(HttpClient http, HttpRequest request) {
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .thenApply(response -> {
          UserException.require(response.statusCode() == 200, response.body());
          var totals = new HashMap<String, Totals>();
          for (var sample = SAMPLE.matcher(response.body()); sample.find(); ) {
            long value = (long) Double.parseDouble(sample.group(3));
            totals.merge(
                sample.group(2),
                sample.group(1).equals("calls") ? new Totals(value, 0) : new Totals(0, value),
                Totals::plus);
          }
          return new Reading(System.nanoTime(), totals);
        });
  }

  /** A node that has restarted meanwhile counts for nothing. */
  private static List<Rate> rates(Reading before, Reading after) {
    double elapsedSeconds = (after.nanos - before.nanos) / 1e9;
    return after.totals.entrySet().stream()
        .map(tenant -> {
          var earlier = before.totals.getOrDefault(tenant.getKey(), new Totals(0, 0));
          var later = tenant.getValue();
          return new Rate(
              tenant.getKey(),
              Math.max(0, later.calls() - earlier.calls()) / elapsedSeconds,
              Math.max(0, later.requestBytes() - earlier.requestBytes()) / elapsedSeconds);
        })
        .toList();
  }

  private static Table table(JsonNode tenants) {
    var table = new Table("TENANT", "CALLS/S", "KIB/S IN");
    for (var tenant : tenants) {
      table.row(
          tenant.path("name").asString(),
          String.format(Locale.ROOT, "%.1f", tenant.path("callsPerSecond").asDouble()),
          String.format(
              Locale.ROOT, "%.1f", tenant.path("requestBytesPerSecond").asDouble() / 1024));
    }
    return table;
  }
}
