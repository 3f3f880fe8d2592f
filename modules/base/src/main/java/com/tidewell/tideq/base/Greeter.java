package com.tidewell.tideq.base;

import org.jspecify.annotations.Nullable;

/**
 * What nodes tell each other below the level of messages, so that a node that is back with an old
 * disk learns of it before it hears any message. Called from any thread.
 */
public interface Greeter {
  /** What two runs have said to each other on one connection. */
  interface Meeting {
    /** Takes the stamp of a batch, even of one that is then dropped as stale. */
    void stamped(long stamp);

    /**
     * Whether another run of the peer has been met since, or there is more to tell this one. No
     * message may then be sent or delivered on the connection: the two must greet again.
     */
    boolean isStale();
  }

  /** Said to a peer before any message, on every new connection, whichever side opened it. */
  Bytes greeting(int peer);

  /** Why there can be no link with a peer that greets so, or null. Nothing else then hears it. */
  default @Nullable String objection(int peer, Bytes greeting) {
    return null;
  }

  /** Takes a peer's greeting. Its messages are held back until {@code proceed} has been run. */
  void greeted(int peer, Bytes greeting, Runnable proceed);

  /** Goes with each batch of messages that this node sends: how far its log is synced. */
  long stamp();

  /** Called at each end of a connection, as soon as it knows both greetings. */
  Meeting meet(int peer, Bytes said, Bytes heard);
}
