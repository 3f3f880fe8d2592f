package com.tidewell.tideq.cluster.routing;

/** What all of a router's attempts at one call have in common. */
record CallId(int node, long id) {
  static CallId of(ToShard.Ask ask) {
    return new CallId(ask.caller().node(), ask.id());
  }
}
