package com.tidewell.tideq.cluster.routing;

/** One router's IDs. They rise, from a random start. */
final class CallIds {
  private long last;

  /** So that an answer meant for an earlier run of this node, or another loop, matches nothing. */
  void startAt(long random) {
    last = random;
  }

  long next() {
    return ++last;
  }
}
