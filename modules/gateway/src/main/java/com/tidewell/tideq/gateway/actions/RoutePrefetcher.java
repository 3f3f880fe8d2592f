package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.Directory;
import com.tidewell.tideq.gateway.http.HttpCall;
import com.tidewell.tideq.gateway.http.Words;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.Slice;

/**
 * Brings the routes that a run of requests will need into the processor's cache. It only guesses,
 * from bodies that start with the queue's URL as most SDKs' do, and nothing depends on a guess.
 */
public final class RoutePrefetcher {
  private static final long OPENING = Words.of("{\"QueueU");
  private static final int URL_START = "{\"QueueUrl\":\"".length();
  private static final int MOST_BYTES = 256;

  private final Directory directory;
  private final Slice url = new Slice();
  private final Slice name = new Slice();
  private final long[] owners;
  private final int[] starts;
  private final int[] ends;

  public RoutePrefetcher(Directory directory, int mostCalls) {
    this.directory = directory;
    owners = new long[mostCalls];
    starts = new int[mostCalls];
    ends = new int[mostCalls];
  }

  /** Takes the call that has this place in the run. */
  public void guess(int index, HttpCall call) {
    owners[index] = -1;
    byte[] body = call.bodyArray();
    int end = Math.min(call.bodyLength(), MOST_BYTES);
    if (end < URL_START + Long.BYTES || Words.get(body, 0) != OPENING) return;
    // Past the quote that follows a blank.
    int at = URL_START + 1;
    long quotes = 0;
    while (at + Long.BYTES <= end && (quotes = Words.markEqual(Words.get(body, at), '"')) == 0)
      at += Long.BYTES;
    url.set(body, URL_START, at + Words.firstMarked(quotes) % Long.BYTES - URL_START);
    owners[index] = QueueName.split(url, -1, name);
    starts[index] = name.start();
    ends[index] = name.end();
  }

  /** Returns a sum of what it read. */
  public long prefetch(int index, HttpCall call) {
    if (owners[index] < 0) return 0;
    var route = directory.route(owners[index], call.bodyArray(), starts[index], ends[index]);
    return route == null ? 0 : route.version() + route.width() + route.visibilitySeconds();
  }
}
