package com.tidewell.tideq.stream;

import java.util.List;

/**
 * How much a snapshot asks of one donor at a time: what keeps the way busy, and one request more.
 * Any further ones would only queue, for the link, the disk or a loop, and live traffic would queue
 * behind them.
 *
 * <p>This is FAST TCP's rule. The part of a round trip that exceeds the shortest is spent in a
 * queue, so that part of the window is too much. See journal/a-zones-return.md.
 */
final class FetchWindow {
  private static final double QUEUED_REQUESTS = 1;

  /** Most snapshots are small, and should not take a round trip for each request. */
  private static final int FIRST_REQUESTS = 4;

  /** A snapshot must end even behind others' queues that never go. */
  private static final int MOST_MILLIS_PER_REQUEST = 25;

  /** Requests differ in size and in luck, and that must not pass for a queue. */
  private static final int SMOOTHED_OVER = 8;

  private final StreamSettings settings;
  private final long mostRequests;

  private double requests = FIRST_REQUESTS;
  private long inFlightBytes;
  private long samples;
  private double tripMillis;
  private double shortestTripMillis = Double.POSITIVE_INFINITY;

  FetchWindow(StreamSettings settings) {
    this.settings = settings;
    mostRequests = settings.servingBytes() / settings.requestBytes();
  }

  boolean hasRoom() {
    return inFlightBytes < Math.round(requests) * settings.requestBytes();
  }

  boolean isEmpty() {
    return inFlightBytes == 0;
  }

  void begin(List<BodyRef> request) {
    inFlightBytes += settings.chargeFor(request);
  }

  void end(List<BodyRef> request, long tookMillis) {
    inFlightBytes -= settings.chargeFor(request);
    tripMillis += (Math.max(1, tookMillis) - tripMillis) / Math.min(++samples, SMOOTHED_OVER);
    shortestTripMillis = Math.min(shortestTripMillis, tripMillis);
    double queued = requests * (1 - shortestTripMillis / tripMillis);
    // A round trip has that many answers, which make the whole correction between them.
    requests += (QUEUED_REQUESTS - queued) / requests;
    requests = Math.max(requests, tripMillis / MOST_MILLIS_PER_REQUEST);
    requests = Math.clamp(requests, 1, (double) mostRequests);
  }
}
