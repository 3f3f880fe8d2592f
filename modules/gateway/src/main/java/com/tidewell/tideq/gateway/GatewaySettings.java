package com.tidewell.tideq.gateway;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.encryption.Keyring;
import com.tidewell.tideq.gateway.http.TrustedProxies;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells its gateway.
 *
 * @param clusterSecret the same on every node, for ever: IDs, receipts and dedup keys depend on it
 * @param publicUrl what queue URLs start with; if null, the host that each request names
 * @param maxHeldBytes the most memory, over all loops, that unanswered calls may hold. Large
 *     answers may take as much again, and small ones that lie unread half as much.
 * @param connectionBytes the most that open connections may take
 * @param callerBytes the most that the keys and sessions which have called may take
 * @param maxConnections as many as the limit on open files allows
 */
public record GatewaySettings(
    Bytes clusterSecret,
    Keyring keyring,
    @Nullable String publicUrl,
    TrustedProxies proxies,
    long maxHeldBytes,
    long connectionBytes,
    long callerBytes,
    int maxConnections) {
  /**
   * Gives connections twice as much as calls and callers an eighth, and has only the first master
   * key.
   */
  GatewaySettings(
      Bytes clusterSecret, @Nullable String publicUrl, long maxHeldBytes, int maxConnections) {
    this(
        clusterSecret,
        new Keyring(clusterSecret),
        publicUrl,
        TrustedProxies.NONE,
        maxHeldBytes,
        2 * maxHeldBytes,
        maxHeldBytes / 8,
        maxConnections);
  }

  @Override
  public String toString() {
    return "publicUrl="
        + publicUrl
        + ", maxHeldBytes="
        + maxHeldBytes
        + ", maxConnections="
        + maxConnections;
  }
}
