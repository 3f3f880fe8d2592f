package com.tidewell.tideq.base;

import java.util.function.IntConsumer;

/**
 * One loop's view of the network between nodes, which are numbered from 1.
 *
 * <p>A message may be lost, delayed, duplicated or overtaken, but is never changed. It leaves at
 * the end of the turn with all others for that node. Another thread may encode it by then, so it
 * must be immutable, unless it is for a node-wide service. A node may send to itself. A message for
 * a port on which nothing listens is dropped.
 */
public interface Peers {
  /** Takes the messages for one port, on the loop that asked for them. It may keep the bytes. */
  @FunctionalInterface
  interface Receiver {
    void receive(int fromNode, Bytes message);
  }

  /** The most that one message may hold. */
  int MAX_MESSAGE_BYTES = 16 << 20;

  int self();

  void send(int node, int port, Encodable message);

  /** Sends a small message, such as a heartbeat or a vote, past all waiting bulk traffic. */
  void sendUrgent(int node, int port, Encodable message);

  /** Whether so much waits for this node that bulk senders should hold back. */
  boolean isCongested(int node);

  /** Ports are node-wide, and listed in {@link Ports}. Replaces an earlier receiver. */
  void listen(int port, Receiver receiver);

  void stopListening(int port);

  /**
   * Reports each node whose connection is reset or refused, which is how a killed process is
   * noticed at once. Only a hint: a paused or cut-off node is not reported.
   *
   * @return what ends the reports
   */
  Runnable onLinkLost(IntConsumer listener);
}
