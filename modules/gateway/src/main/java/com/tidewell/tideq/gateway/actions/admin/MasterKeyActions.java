package com.tidewell.tideq.gateway.actions.admin;

import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.api.ClusterStatus.NodeStatus;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.actions.Guards;
import com.tidewell.tideq.gateway.encryption.Keyring;
import com.tidewell.tideq.gateway.encryption.MasterKey;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Shows the master keys, and rotates them. No key itself ever passes through the API. */
final class MasterKeyActions {
  private MasterKeyActions() {}

  static CompletableFuture<Result> list(Exchange exchange) {
    var tenants = exchange.context().backend().tenants();
    return exchange
        .admin()
        .status()
        .thenApply(status -> {
          var vitals = new LinkedHashSet<String>();
          var keyring = exchange.context().keyring();
          keyring.keys().forEach(key -> vitals.add(Keyring.vitalOf(key)));
          vitals.addAll(heldAnywhere(status.nodes()));
          var keys =
              vitals.stream()
                  .<Result>map(vital ->
                      out -> {
                        String[] words = vital.split(" ", -1);
                        var chosen = tenants.masterKeyInUse(words[2]);
                        var first = keyring.inUse(words[2], tenants);
                        out.text("keyId", words[1]);
                        out.text("alias", words[2]);
                        out.bool(
                            "inUse",
                            chosen != null
                                ? MasterKey.show(chosen).equals(words[1])
                                : first != null && Keyring.vitalOf(first).equals(vital));
                        out.numbers(
                            "lackedBy", "node", nodesThat(status, node -> lacks(node, vital)));
                      })
                  .toList();
          return out -> {
            // The last release's command line reads it.
            out.bool("encrypts", true);
            out.structures("keys", "key", keys);
            out.numbers("silentNodes", "node", nodesThat(status, node -> !node.up()));
          };
        });
  }

  /** Refused unless every node could read what the key encrypts. */
  static CompletableFuture<Result> use(Exchange exchange) {
    var backend = exchange.context().backend();
    String id = exchange.params().text("keyId");
    var gone = Guards.goneNodes(exchange);
    var key =
        exchange.context().keyring().keys().stream()
            .filter(each -> MasterKey.show(each.id()).equals(id))
            .findAny()
            .orElseThrow(() ->
                SqsError.REJECTED.because(
                    "Node %d lacks the key %s. Copy master-keys to every node."
                        .formatted(exchange.admin().self().id(), id)));
    return exchange
        .admin()
        .status()
        .thenCompose(status -> {
          checkHeld(status, key, gone);
          return backend.tenants().useMasterKey(key.alias(), key.id(), exchange.stamp(id, ""));
        })
        .thenApply(_ ->
            out -> {
              out.text("keyId", id);
              out.text("alias", key.alias());
            });
  }

  /** Those that queues name. A restore may have brought the queues without their keys. */
  static List<String> aliasesWithoutKey(Exchange exchange) {
    return exchange.admin().namedAliases().stream()
        .filter(alias -> !alias.equals(MasterKey.DEFAULT_ALIAS))
        .filter(alias -> exchange.backend().tenants().masterKeyInUse(alias) == null)
        .toList();
  }

  /** The vitals of those keys. */
  static List<String> heldAnywhere(List<NodeStatus> nodes) {
    return nodes.stream()
        .flatMap(node -> node.vitals().keySet().stream())
        .filter(vital -> vital.startsWith(Keyring.HELD_VITAL))
        .distinct()
        .toList();
  }

  static boolean lacks(NodeStatus node, String vital) {
    return node.up() && !node.vitals().containsKey(vital);
  }

  private static void checkHeld(ClusterStatus status, MasterKey key, Set<Integer> gone) {
    var lacking = nodesThat(status, node -> lacks(node, Keyring.vitalOf(key)));
    if (!lacking.isEmpty())
      throw SqsError.REJECTED.because(
          "Nodes %s lack that key. Copy master-keys to every node.".formatted(lacking));
    var silent = nodesThat(status, node -> !node.up() && !gone.contains(node.id()));
    if (!silent.isEmpty())
      throw SqsError.REJECTED.because(
          "Nodes %s do not answer. Start them, or name them as gone, and give them the key before they return."
              .formatted(silent));
  }

  private static List<Integer> nodesThat(ClusterStatus status, Predicate<NodeStatus> test) {
    return status.nodes().stream().filter(test).map(NodeStatus::id).toList();
  }
}
