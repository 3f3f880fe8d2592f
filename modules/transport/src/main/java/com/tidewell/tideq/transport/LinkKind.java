package com.tidewell.tideq.transport;

/** What a connection is for. A thread has at most one link of each kind to a peer. */
enum LinkKind {
  BULK,
  URGENT
}
