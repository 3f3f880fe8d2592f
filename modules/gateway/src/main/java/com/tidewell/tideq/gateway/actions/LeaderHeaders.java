package com.tidewell.tideq.gateway.actions;

import com.google.common.base.CharMatcher;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.http.ResponseHead;
import java.util.HashMap;
import java.util.Map;

/** The header that names each node's endpoint, made once. It belongs to one loop. */
final class LeaderHeaders {
  /** An operator names a node's endpoint freely, and this is what fits a header. */
  private static final int MAX_ENDPOINT_CHARS = 128;

  private static final int MOST_KEPT = 4_096;
  private static final CharMatcher VISIBLE = CharMatcher.inRange('!', '~');

  private final Map<String, Bytes> headers = new HashMap<>();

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
