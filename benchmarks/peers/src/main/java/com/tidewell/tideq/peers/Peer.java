package com.tidewell.tideq.peers;

/** One system under test. It reports each message's progress to {@link Messages}. */
interface Peer {
  /** Creates the queues and starts the consumers. */
  void open() throws Exception;

  /** Starts sending {@link Options#batch} messages to a queue. Called from several threads. */
  void send(int firstId, int queue) throws Exception;

  /** The place, among the servers' processes, of the one that leads the busiest queue. */
  int hottestLeader() throws Exception;
}
