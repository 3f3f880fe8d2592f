package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.Directory;
import com.tidewell.tideq.api.QueueRoute;
import com.tidewell.tideq.base.Prefetchable;
import com.tidewell.tideq.gateway.http.HttpCall;
import com.tidewell.tideq.gateway.http.Words;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.Slice;

/**
 * Brings the routes that a run of requests will need into the processor's cache. It only guesses,
 * from bodies that start with the queue's URL as most SDKs' do, and nothing depends on a guess.
 */
public final class RoutePrefetcher implements Prefetchable {
  private static final long OPENING = Words.of("{\"QueueU");
  private static final int URL_START = "{\"QueueUrl\":\"".length();
  private static final int MOST_BYTES = 256;

  private final Directory directory;
  private final Slice url = new Slice();
  private final Slice name = new Slice();
  private final int[] hashes;
  private int count;

  public RoutePrefetcher(Directory directory, int mostCalls) {
    this.directory = directory;
    hashes = new int[mostCalls];
  }

  public void add(HttpCall call) {
    byte[] body = call.bodyArray();
    int end = Math.min(call.bodyLength(), MOST_BYTES);
    if (end < URL_START + Long.BYTES || Words.get(body, 0) != OPENING) return;
    // Past the quote that follows a blank.
    int at = URL_START + 1;
    while (at + Long.BYTES <= end && Words.markEqual(Words.get(body, at), '"') == 0)
      at += Long.BYTES;
    while (at < end && body[at] != '"') at++;
    long owner = QueueName.split(url.set(body, URL_START, at - URL_START), -1, name);
    if (owner >= 0) hashes[count++] = QueueRoute.hash(owner, body, name.start(), name.end());
  }

  /** Fetches for the calls that have been added since the last time. */
  @Override
  public long prefetch() {
    int added = count;
    count = 0;
    url.clear();
    name.clear();
    return directory.prefetchRoutes(hashes, added);
  }
}
