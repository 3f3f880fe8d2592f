package com.tidewell.tideq.simkit;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Peers;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** Shows a test every message that is sent, and lets it drop any. */
public record TappedPeers(Peers peers, Tap tap) implements Peers {
  /** Sees a message on its way. */
  @FunctionalInterface
  public interface Tap {
    boolean letsPass(int toNode, Encodable message);

    /** Also asked of every message. */
    default boolean carries(int port) {
      return true;
    }

    /** Also asked of each message that is not urgent. */
    default boolean carriesBulk(int toNode, int port) {
      return true;
    }
  }

  /** Drops nothing. The listener gets a decoded copy, since the sender may reuse its own. */
  public static <M> Peers watching(Peers peers, Function<Decoder, M> decode, Consumer<M> listener) {
    return new TappedPeers(
        peers,
        (_, message) -> {
          listener.accept(decode.apply(new Decoder(message.toBytes())));
          return true;
        });
  }

  @Override
  public int self() {
    return peers.self();
  }

  @Override
  public void send(int node, int port, Encodable message) {
    if (tap.carries(port) && tap.carriesBulk(node, port) && tap.letsPass(node, message))
      peers.send(node, port, message);
  }

  @Override
  public void sendUrgent(int node, int port, Encodable message) {
    if (tap.carries(port) && tap.letsPass(node, message)) peers.sendUrgent(node, port, message);
  }

  @Override
  public boolean isCongested(int node) {
    return peers.isCongested(node);
  }

  @Override
  public void listen(int port, Receiver receiver) {
    peers.listen(port, receiver);
  }

  @Override
  public void stopListening(int port) {
    peers.stopListening(port);
  }

  @Override
  public Runnable onLinkLost(IntConsumer listener) {
    return peers.onLinkLost(listener);
  }

  @Override
  public Runnable onLinkParted(IntConsumer listener) {
    return peers.onLinkParted(listener);
  }
}
