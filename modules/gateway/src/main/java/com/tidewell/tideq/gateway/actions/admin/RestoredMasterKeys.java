package com.tidewell.tideq.gateway.actions.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.encryption.Keyring;
import com.tidewell.tideq.gateway.encryption.MasterKey;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a restore makes of the master keys that were in use at its backup. An alias that has a key
 * keeps it.
 *
 * <p>The cluster's own backup names its keys again whether or not the nodes hold them: a node that
 * lacks one refuses sends, and never falls back on a key that was rotated away. Another cluster's
 * keys come only if every node holds them, since this cluster's tenants would be stopped too.
 *
 * @param restored by alias, the keys to put in use
 * @param remarks what to tell the operator
 */
record RestoredMasterKeys(SortedMap<String, Integer> restored, List<String> remarks) {
  static CompletableFuture<RestoredMasterKeys> of(
      Exchange exchange, SortedMap<String, Integer> saved, boolean isForeign) {
    var tenants = exchange.backend().tenants();
    var missing = new TreeMap<>(saved);
    missing.keySet().removeIf(alias -> tenants.masterKeyInUse(alias) != null);
    return isForeign && !missing.isEmpty()
        ? exchange
            .admin()
            .status()
            .thenApply(status ->
                choose(exchange, missing, key -> key != null && isEverywhere(status, key)))
        : completedFuture(choose(exchange, missing, _ -> true));
  }

  private static RestoredMasterKeys choose(
      Exchange exchange,
      SortedMap<String, Integer> missing,
      Predicate<@Nullable MasterKey> comesBack) {
    var keyring = exchange.context().keyring();
    var chosen = new RestoredMasterKeys(new TreeMap<>(), new ArrayList<>());
    missing.forEach((alias, id) -> {
      String key = "the master key %s for %s".formatted(MasterKey.show(id), alias);
      if (comesBack.test(keyring.withId(id))) {
        chosen.restored.put(alias, id);
        chosen.remarks.add("Sends go back to " + key + "." + warning(keyring, alias, id));
      } else {
        chosen.remarks.add(
            "Left out: "
                + key
                + ", which some node lacks. Copy master-keys to every node, and restore again.");
      }
    });
    return chosen;
  }

  private static String warning(Keyring keyring, String alias, int id) {
    if (keyring.withId(id) == null) return " They are refused until master-keys is on every node.";
    var newest =
        keyring.keys().reversed().stream().filter(key -> key.alias().equals(alias)).findFirst();
    return newest
        .filter(key -> key.id() != id)
        .map(key ->
            " If you had moved on since, run 'tideq encryption use "
                + MasterKey.show(key.id())
                + "'.")
        .orElse("");
  }

  private static boolean isEverywhere(ClusterStatus status, MasterKey key) {
    return status.nodes().stream()
        .allMatch(node -> node.vitals().containsKey(Keyring.vitalOf(key)));
  }
}
