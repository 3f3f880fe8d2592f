package com.tidewell.tideq.server.cli;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** What is wrong with a cluster, going by its status, and what to do about it. */
final class Diagnosis {
  /** A replica under load is always a few entries behind. */
  private static final long NOTABLE_LAG_ENTRIES = 1_000;

  private static final int NAMES_SHOWN = 8;
  private static final String MAKE_ROOM =
      "Drain or purge the deepest queues, or add room. Never delete files under data/.";

  /** The worst that can be said of a shard. The most urgent comes first. */
  enum Condition {
    LEADERLESS,
    SHORT,
    SUSPECT,
    LAGGING,
    INCOMPLETE,
    MOVING,
    SOUND
  }

  /** A shard, or the catalog, which has no stream. */
  record Shard(String name, JsonNode stream, JsonNode state, int joining, int leaving) {
    Stream<JsonNode> groups() {
      return Stream.of(stream, state).filter(JsonNode::isObject);
    }

    boolean hasReplica(Predicate<JsonNode> test) {
      return groups().flatMap(group -> group.path("replicas").valueStream()).anyMatch(test);
    }
  }

  private final JsonNode nodes;
  private final Set<Integer> down;
  private final List<Shard> shards = new ArrayList<>();

  Diagnosis(JsonNode status) {
    nodes = status.path("nodes");
    down =
        nodes
            .valueStream()
            .filter(node -> !node.path("up").asBoolean())
            .map(node -> node.path("id").asInt())
            .collect(Collectors.toSet());
    shards.add(new Shard("catalog", MissingNode.getInstance(), status.path("catalog"), 0, 0));
    for (var shard : status.path("shards")) {
      shards.add(
          new Shard(
              shard.path("shard").asString(),
              shard.path("stream"),
              shard.path("state"),
              shard.path("joining").asInt(),
              shard.path("leaving").asInt()));
    }
  }

  List<Shard> shards() {
    return shards;
  }

  /** Those that are not simply sound, the most urgent first. */
  List<Shard> notableShards() {
    return shards.stream()
        .filter(shard -> condition(shard) != Condition.SOUND)
        .sorted(Comparator.comparing(this::condition))
        .toList();
  }

  boolean isDown(JsonNode replica) {
    return down.contains(replica.path("node").asInt());
  }

  /** Empty if all is well. A move is no problem. */
  List<String> problems() {
    return Stream.of(
            problem(
                "No leader, so calls fail",
                "shard",
                shardsThatAre(Condition.LEADERLESS),
                "Bring two replicas of each back. If their data is gone, see 'tideq shard accept-loss --help'."),
            problem(
                "Down",
                "node",
                nodesThat(node -> !node.path("up").asBoolean()),
                "Read the end of the node's log, and start it again. If its host is lost: tideq join HOST --dir DIR --replaces ID"),
            problem(
                "Disk full",
                "node",
                nodesThat(node -> has(node, "diskFull")),
                "Its replicas fall behind, and a shard refuses sends unless two others have room. "
                    + MAKE_ROOM),
            problem(
                "Disk nearly full",
                "node",
                nodesThat(node -> has(node, "diskShort") && !has(node, "diskFull")),
                "The tenants that hold the most may be refused. " + MAKE_ROOM),
            problem(
                "One more failure would stop",
                "shard",
                shardsThatAre(Condition.SHORT),
                "Stop no other node until 'tideq nodes can-stop ID' allows it."),
            problem(
                "A replica is being rebuilt",
                "shard",
                shardsThatAre(Condition.SUSPECT),
                "This ends by itself once all of the shard's nodes are up. Stop none of them meanwhile."),
            problem(
                "A replica lacks message bodies",
                "shard",
                shardsWithReplica(replica -> missingBodies(replica) > lostBodies(replica)),
                "It fetches them once a node that has them is up. Stop none of the shard's nodes meanwhile, and look at its disk."),
            problem(
                "Message bodies are lost on every replica",
                "shard",
                shardsWithReplica(replica -> lostBodies(replica) > 0),
                "Those messages cannot be delivered, and stay until they expire or their queue is purged. See 'found no copy' in the nodes' logs."),
            problem(
                "A replica lags",
                "shard",
                shardsThatAre(Condition.LAGGING),
                "If the lag does not fall, look at that node's disk and network, or run 'tideq nodes drain ID'."))
        .flatMap(each -> each)
        .toList();
  }

  private Condition condition(Shard shard) {
    if (shard.groups().anyMatch(group -> group.path("leader").asInt() == 0))
      return Condition.LEADERLESS;
    // The newcomer of a move starts empty, and nothing depends on it yet.
    Predicate<JsonNode> settled = replica -> replica.path("node").asInt() != shard.joining;
    if (shard.hasReplica(settled.and(this::isDown))) return Condition.SHORT;
    if (shard.hasReplica(settled.and(replica -> replica.path("suspect").asBoolean())))
      return Condition.SUSPECT;
    if (shard.hasReplica(
        settled.and(replica -> replica.path("lag").asLong() > NOTABLE_LAG_ENTRIES)))
      return Condition.LAGGING;
    if (shard.hasReplica(replica -> missingBodies(replica) > 0)) return Condition.INCOMPLETE;
    return shard.joining != 0 || shard.leaving != 0 ? Condition.MOVING : Condition.SOUND;
  }

  private List<String> shardsThatAre(Condition wanted) {
    return shards.stream().filter(shard -> condition(shard) == wanted).map(Shard::name).toList();
  }

  /** Whatever else is wrong with them. */
  private List<String> shardsWithReplica(Predicate<JsonNode> test) {
    return shards.stream().filter(shard -> shard.hasReplica(test)).map(Shard::name).toList();
  }

  static long missingBodies(JsonNode replica) {
    return replica.path("missingBodies").asLong(0);
  }

  private static long lostBodies(JsonNode replica) {
    return replica.path("lostBodies").asLong(0);
  }

  private static boolean has(JsonNode node, String vital) {
    return node.path("vitals").path(vital).asInt(0) != 0;
  }

  private List<String> nodesThat(Predicate<JsonNode> test) {
    return nodes.valueStream().filter(test).map(node -> node.path("id").asString()).toList();
  }

  private static Stream<String> problem(
      String what, String noun, List<String> names, String remedy) {
    if (names.isEmpty()) return Stream.empty();
    return Stream.of(
        "%s: %s %s. %s"
            .formatted(
                what,
                names.size() == 1 ? noun : noun + "s",
                Terminal.some(names, NAMES_SHOWN, ", "),
                remedy));
  }
}
