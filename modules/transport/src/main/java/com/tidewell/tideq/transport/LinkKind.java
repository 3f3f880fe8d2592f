package com.tidewell.tideq.transport;

/** What a connection is for. A loop has at most one link of each two-way kind to a peer. */
enum LinkKind {
  /** All that protocol 1 has. Nothing may be sent back on it. */
  ONE_WAY,
  BULK,
  URGENT
}
