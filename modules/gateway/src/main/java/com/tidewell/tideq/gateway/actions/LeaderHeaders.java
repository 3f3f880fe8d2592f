package com.tidewell.tideq.gateway.actions;

import com.google.common.base.CharMatcher;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.http.ResponseHead;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.HashMap;
import java.util.Map;

/** The headers that name each node's ID and endpoint, made once. It belongs to one loop. */
public final class LeaderHeaders {
  /** Has a load balancer forget the leader of a queue that has been widened. */
  static final Bytes NO_ONE_LEADER = nodeHeader(0);

  /** An operator names a node's endpoint freely, and this is what fits a header. */
  private static final int MAX_ENDPOINT_CHARS = 128;

  private static final int MOST_KEPT = 4_096;
  private static final CharMatcher VISIBLE = CharMatcher.inRange('!', '~');

  private final Map<String, Bytes> headers = new HashMap<>();
  private final IntObjectMap<Bytes> nodeHeaders = new IntObjectHashMap<>();

  /** With the CRLF that goes before it. */
  Bytes ofNode(int node) {
    var header = nodeHeaders.get(node);
    if (header != null) return header;
    header = nodeHeader(node);
    nodeHeaders.put(node, header);
    return header;
  }

  private static Bytes nodeHeader(int node) {
    return ResponseHead.latin1("\r\nTideq-Node: " + node);
  }

  /** With the CRLF that goes before it. Empty if the endpoint is unfit. */
  Bytes of(String endpoint) {
    var header = headers.get(endpoint);
    if (header != null) return header;
    boolean fits = endpoint.length() <= MAX_ENDPOINT_CHARS && VISIBLE.matchesAllOf(endpoint);
    header = fits ? ResponseHead.latin1("\r\nTideq-Leader: " + endpoint) : Bytes.EMPTY;
    if (headers.size() == MOST_KEPT) headers.clear();
    headers.put(endpoint, header);
    return header;
  }
}
