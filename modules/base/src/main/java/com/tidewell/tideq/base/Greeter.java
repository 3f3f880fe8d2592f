package com.tidewell.tideq.base;

/**
 * What nodes tell each other below the level of messages, so that a node that is back with an old
 * disk learns of it before it hears any message. Called from any thread.
 */
public interface Greeter {
  /** Said to a peer before any message, on every new connection, whichever side opened it. */
  Bytes greeting(int peer);

  /** Takes a peer's greeting. Its messages are held back until {@code proceed} has been run. */
  void greeted(int peer, Bytes greeting, Runnable proceed);

  /** Goes with each batch of messages that this node sends: how far its log is synced. */
  long stamp();

  /** Takes the stamp of a batch before its messages are delivered, with its sender's greeting. */
  void stamped(int peer, Bytes greeting, long stamp);
}
