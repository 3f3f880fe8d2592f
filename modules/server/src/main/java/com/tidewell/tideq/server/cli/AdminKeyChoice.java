package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.client.Credentials;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the cluster file's admin key that the nodes know. That is an earlier one if the only
 * survivor of a loss missed a rotation.
 */
final class AdminKeyChoice {
  /** A node with no majority cannot tell a key that it has not heard of from a wrong one. */
  private static final List<String> UNKNOWN = List.of("ServiceUnavailable", "InvalidClientTokenId");

  /** By the ID of the key that each stands in for. */
  private final Map<String, Credentials> standIns = new HashMap<>();

  /** It asks before the real call is made, since that may not be safe to repeat. */
  Credentials choose(ClusterFile cluster, BlockingClient client, String action) {
    var newest = cluster.admin();
    // It spares the key that signs it, so no other can stand in.
    if (action.equals("ExpireOtherAdminKeys")) return newest;
    var standIn = standIns.get(newest.accessKey());
    if (standIn != null) return standIn;
    var formers = cluster.formerAdmins();
    if (formers == null || !UNKNOWN.contains(errorOf(client, newest))) return newest;
    for (var former : formers) {
      if (!errorOf(client, former.credentials()).isEmpty()) continue;
      System.err.println(
          Terminal.safe(
              "The node does not know the newest admin key, so this uses the earlier %s. Once the catalog serves, see 'tideq admin-key list': if the newest is gone, run 'tideq admin-key rotate' again."
                  .formatted(former.accessKey())));
      standIns.put(newest.accessKey(), former.credentials());
      return former.credentials();
    }
    return newest;
  }

  /** Empty if the key works. NodeInfo needs no majority. */
  private static String errorOf(BlockingClient client, Credentials key) {
    try {
      var _ = client.call(key, Actions.admin("NodeInfo"), Map.of());
      return "";
    } catch (CallFailedException e) {
      return e.errorCode().isEmpty() ? e.outcome().label() : e.errorCode();
    }
  }
}
