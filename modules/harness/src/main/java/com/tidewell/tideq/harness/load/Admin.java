package com.tidewell.tideq.harness.load;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.client.Outcome;
import com.tidewell.tideq.harness.support.Wait;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The operator's view of the cluster. These calls are not part of the history. */
public final class Admin {
  private static final JsonMapper JSON =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES).build();

  /** It reads the whole backlog. */
  private static final Duration VERIFY_TIMEOUT = Duration.ofMinutes(10);

  /** The owner of some test queues. */
  public record Tenant(String name, String accountId, Credentials key) {
    String arnOf(String queue) {
      return "arn:aws:sqs:us-east-1:%s:%s".formatted(accountId, queue);
    }
  }

  /** What one replica found when it read its bodies, and what it still lacked afterwards. */
  public record BodyCheck(int node, long read, long bad, long missing) {}

  private final Wire wire;
  private final Credentials key;

  public Admin(Wire wire, Credentials key) {
    this.wire = wire;
    this.key = key;
  }

  public Tenant createTenant() {
    return Wait.toGet("a new tenant", this::tryCreateTenant);
  }

  /** Each try has a new name, as a tenant whose answer was lost is of no use. */
  private Optional<Tenant> tryCreateTenant() {
    String name = "faults-" + UUID.randomUUID();
    return call(wire.anyNode(), "CreateTenant", Map.of("name", name))
        .map(json -> new Tenant(name, json.path("accountId").asString(), keyIn(json)));
  }

  Credentials createKey(Tenant tenant) {
    return keyIn(
        Wait.toGet(
            "a new key", () -> call(wire.anyNode(), "CreateKey", Map.of("tenant", tenant.name()))));
  }

  private static Credentials keyIn(JsonNode json) {
    return new Credentials(json.path("accessKey").asString(), json.path("secretKey").asString());
  }

  void revoke(Credentials tenantKey) {
    change("RevokeKey", Map.of("accessKey", tenantKey.accessKey()));
  }

  public void limitStoredMb(Tenant tenant, int mostMb) {
    change("SetQuotas", Map.of("name", tenant.name(), "storedMb", mostMb));
  }

  /** No bytes stand for no limit. */
  public void limitRates(Tenant tenant, int requests, int bytes, int connections) {
    change(
        "SetQuotas",
        Map.of(
            "name", tenant.name(),
            "requestsPerSecond", requests,
            "bytesPerSecond", bytes,
            "connections", connections));
  }

  public void awaitMasterKey(String id) {
    Wait.until(
        "every node to hold key " + id,
        () -> masterKey(wire.anyNode(), id).anyMatch(found -> found.path("lackedBy").isEmpty()));
  }

  /** Asks any node but the one that is out. */
  public void useMasterKey(String id, int out) {
    int through = wire.nodes().stream().filter(node -> node != out).findFirst().orElseThrow();
    var request = Map.of("keyId", id, "goneNodes", List.of(out));
    Wait.until("the rotation", () -> call(through, "UseMasterKey", request).isPresent());
  }

  public void awaitMasterKeyInUse(String id) {
    for (int node : wire.nodes()) {
      Wait.until(
          "node " + node + " to use key " + id,
          () -> masterKey(node, id).anyMatch(found -> found.path("inUse").asBoolean()));
    }
  }

  private Stream<JsonNode> masterKey(int node, String id) {
    return call(node, "ListMasterKeys", Map.of()).stream()
        .flatMap(answer -> answer.path("keys").valueStream())
        .filter(found -> found.path("keyId").asString().equals(id));
  }

  public void drain(int node) {
    change("DrainNode", Map.of("id", node));
  }

  public void undrain(int node) {
    change("UndrainNode", Map.of("id", node));
  }

  /** Once a try has gone unanswered, the next may be refused because that one took effect. */
  private void change(String action, Object request) {
    if (call(wire.anyNode(), action, request).isEmpty()) {
      Wait.until(
          action,
          () ->
              !wire.call(wire.anyNode(), key, Actions.admin(action), request, null).isRetryable());
    }
  }

  public void awaitCanStop(int node) {
    Wait.until(
        "the cluster to spare node " + node,
        () ->
            call(node, "CanStopNode", Map.of("id", node))
                .filter(answer -> answer.path("canStop").asBoolean())
                .isPresent());
  }

  /** Returns why it was refused, if it was. */
  public Optional<String> finalizeUpgrade(int through) {
    var outcome = wire.call(through, key, Actions.admin("FinalizeUpgrade"), Map.of(), null);
    return outcome instanceof Outcome.Answered answer && answer.isSuccess()
        ? Optional.empty()
        : Optional.of(outcome.toString());
  }

  public List<BodyCheck> verifyBodies(int shard) {
    return verify(Integer.toString(shard))
        .flatMap(group -> group.path("bodies").valueStream())
        .map(check -> JSON.treeToValue(check, BodyCheck.class))
        .toList();
  }

  /** The verdict on each group, the catalog too, that has a replica unlike its leader. */
  public List<String> differingGroups() {
    var shards = IntStream.range(0, status().shards().size()).mapToObj(Integer::toString);
    return Stream.concat(Stream.of("catalog"), shards)
        .flatMap(shard ->
            verify(shard)
                .filter(group -> !group.path("different").isEmpty())
                .map(group -> shard + ": " + group))
        .toList();
  }

  private Stream<JsonNode> verify(String shard) {
    var request = Map.of("shard", shard);
    return Wait.toGet(
            "the shard's verdict",
            () ->
                Wire.resultOf(
                    "VerifyShard",
                    wire.call(
                        wire.anyNode(),
                        key,
                        Actions.admin("VerifyShard"),
                        request,
                        null,
                        VERIFY_TIMEOUT)))
        .path("groups")
        .valueStream();
  }

  public int shardOf(TestQueue queue) {
    var request = Map.of("tenant", queue.tenant().name(), "name", queue.name());
    return Wait.toGet("the queue's shard", () -> call(wire.anyNode(), "QueueInfo", request))
        .path("shards")
        .path(0)
        .asInt();
  }

  /** The status, once every group has a leader that is up. */
  public Status status() {
    return Wait.toGet(
        "leaders", () -> statusFrom(wire.anyNode()).filter(s -> s.outages().isEmpty()));
  }

  /** Waits until every node serves, and sees every group led. Other load cannot put that off. */
  public void awaitService() {
    awaitNo(Status::outages, "the cluster to serve: ");
  }

  /** Waits until every node serves, and sees every replica sound and current. */
  public void awaitHealth() {
    awaitNo(Status::ailments, "the cluster to recover: ");
  }

  private void awaitNo(Function<Status, List<?>> trouble, String what) {
    if (!Wait.atMost(Wait.PATIENCE, () -> firstSeen(trouble).isEmpty())) {
      throw Wait.gaveUp(what + firstSeen(trouble));
    }
  }

  private List<Object> firstSeen(Function<Status, List<?>> trouble) {
    for (int node : wire.nodes()) {
      List<?> found =
          wire.isReady(node)
              ? statusFrom(node).<List<?>>map(trouble).orElse(List.of("no status"))
              : List.of("not ready");
      if (!found.isEmpty() && !wasRemoved(node)) {
        return List.of("node " + node + " says", found);
      }
    }
    return List.of();
  }

  private boolean wasRemoved(int node) {
    return wire.nodes().stream()
        .filter(other -> other != node && wire.isReady(other))
        .findFirst()
        .flatMap(this::statusFrom)
        .filter(status -> status.nodes().stream().noneMatch(member -> member.id() == node))
        .isPresent();
  }

  public Optional<Status> statusFrom(int node) {
    return call(node, "Status", Map.of()).map(json -> JSON.treeToValue(json, Status.class));
  }

  private Optional<JsonNode> call(int node, String action, Object request) {
    return Wire.resultOf(action, wire.call(node, key, Actions.admin(action), request, null));
  }
}
