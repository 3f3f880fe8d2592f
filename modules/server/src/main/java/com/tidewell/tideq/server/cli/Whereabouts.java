package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.server.NodeConfig;
import com.tidewell.tideq.server.UserException;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/**
 * Where a running cluster has its nodes, by an answer to {@code ListNodes}. A new node gets all its
 * addresses from here, since they are what tells a copy of a cluster from its original.
 */
record Whereabouts(JsonNode listing) {
  NodeConfig.Member locate(NodeConfig.Member founder) {
    // A node of 0.3.0 gives no "addresses".
    var now =
        find("addresses", founder.id())
            .or(() -> find("nodes", founder.id()))
            .orElseThrow(() ->
                new UserException(
                    "a node of an earlier release answered, and does not say where the removed node %d was. Upgrade every node first, or use that release's 'tideq join'."
                        .formatted(founder.id())));
    var place = member(now);
    return new NodeConfig.Member(
        founder.id(), place.peer(), place.endpoint(), founder.zone(), founder.machine());
  }

  /** The members that joined at other addresses than they have now. */
  List<NodeConfig.Member> movedBesides(List<NodeConfig.Member> founders) {
    return listing
        .path("addresses")
        .valueStream()
        .map(Whereabouts::member)
        .filter(node -> founders.stream().noneMatch(founder -> founder.id() == node.id()))
        .toList();
  }

  private Optional<JsonNode> find(String list, int id) {
    return listing.path(list).valueStream().filter(node -> node.path("id").asInt() == id).findAny();
  }

  private static NodeConfig.Member member(JsonNode node) {
    return new NodeConfig.Member(
        node.path("id").asInt(),
        node.path("peer").asString(),
        node.path("endpoint").asString(),
        /* zone= */ null,
        /* machine= */ null);
  }
}
