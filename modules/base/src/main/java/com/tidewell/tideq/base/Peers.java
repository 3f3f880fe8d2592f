package com.tidewell.tideq.base;

import java.util.function.IntConsumer;

/**
 * One loop's view of the network between nodes, which are numbered from 1.
 *
 * <p>A message may be lost, delayed, duplicated or overtaken, but is never changed. It is encoded
 * before {@code send} returns, and leaves after the turn with all others for that node. A node may
 * send to itself, and so to any of its loops. A message for a port on which nothing listens is
 * dropped.
 */
public interface Peers {
  /** Takes the messages for one port, on the loop that asked for them. */
  @FunctionalInterface
  interface Receiver {
    /** The decoder and its bytes are borrowed: both are reused once this returns. */
    void receive(int fromNode, Decoder message);
  }

  /** The most that one message may hold. */
  int MAX_MESSAGE_BYTES = 16 << 20;

  int self();

  /** The message must not send another while it is being encoded. */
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

  /**
   * Reports each node with which a connection was ended in order, as to greet again. That node is
   * not dead, but the last messages each way may be lost.
   *
   * @return what ends the reports
   */
  Runnable onLinkParted(IntConsumer listener);
}
