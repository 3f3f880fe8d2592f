package com.tidewell.tideq.harness.load;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The parts of the admin API's status that the harness reads. */
public record Status(List<Node> nodes, Group catalog, List<Shard> shards) {
  /** Under load a current replica is still this many entries behind, at times. */
  private static final int CURRENT_LAG = 500;

  public record Node(
      int id, boolean up, @Nullable Integer version, @Nullable Integer buildVersion) {}

  public record Shard(int shard, Group stream, Group state, int joining, int leaving) {
    public boolean isSettledWithout(int node) {
      return joining == 0 && leaving == 0 && !stream.members().contains(node);
    }
  }

  public record Replica(int node, long lag, boolean suspect, long missingBodies) {}

  /** The leader is 0 if there is none. */
  public record Group(int leader, long term, List<Replica> replicas) {
    public List<Integer> members() {
      return replicas.stream().map(Replica::node).toList();
    }

    boolean isWhole() {
      return leader != 0
          && replicas.stream()
              .allMatch(r -> !r.suspect() && r.missingBodies() == 0 && r.lag() <= CURRENT_LAG);
    }
  }

  public List<Group> groups() {
    var ofShards = shards.stream().flatMap(shard -> Stream.of(shard.stream(), shard.state()));
    return Stream.concat(Stream.of(catalog), ofShards).toList();
  }

  /** In how many groups that node's replica may have forgotten, and has not yet caught up. */
  public long suspects(int node) {
    return groups().stream()
        .flatMap(group -> group.replicas().stream())
        .filter(replica -> replica.node() == node && replica.suspect())
        .count();
  }

  /** The groups that cannot serve. One can whose follower lags, or is being rebuilt. */
  List<Group> outages() {
    var up = nodes.stream().filter(Node::up).map(Node::id).toList();
    return groups().stream().filter(group -> !up.contains(group.leader())).toList();
  }

  /** What stands between the cluster and full health. */
  List<Object> ailments() {
    return Stream.<Object>concat(
            nodes.stream().filter(node -> !node.up()),
            groups().stream().filter(group -> !group.isWhole()))
        .toList();
  }
}
