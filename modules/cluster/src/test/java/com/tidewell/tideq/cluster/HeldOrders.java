package com.tidewell.tideq.cluster;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.simkit.TappedPeers;
import java.util.ArrayList;
import java.util.List;

/** Keeps one node's orders of one kind in the network, until the test lets them arrive. */
public final class HeldOrders {
  public static final int ANY_ANSWER = 0;
  public static final int ACCEPT_LOSS = 4;
  public static final int DELETE_LOST = 7;
  public static final int SPARE_BODIES = 13;
  public static final int RECOMMEND = 30;

  private final List<Runnable> held = new ArrayList<>();
  private int sender;
  private int code;

  public void hold(int node, int orderCode) {
    sender = node;
    code = orderCode;
  }

  public boolean isEmpty() {
    return held.isEmpty();
  }

  public void drop() {
    held.clear();
    release();
  }

  public void release() {
    sender = 0;
    held.forEach(Runnable::run);
    held.clear();
  }

  Peers around(Peers peers, Loop loop) {
    return new TappedPeers(
        peers,
        new TappedPeers.Tap() {
          private boolean mayBeHeld;

          @Override
          public boolean carriesBulk(int to, int port) {
            mayBeHeld = port == Ports.CONTROL && peers.self() == sender;
            return true;
          }

          @Override
          public boolean letsPass(int to, Encodable message) {
            if (!mayBeHeld) return true;
            mayBeHeld = false;
            var bytes = message.toBytes();
            if (new Decoder(bytes).u8() != code) return true;
            held.add(
                () -> loop.execute(() -> peers.send(to, Ports.CONTROL, out -> out.raw(bytes))));
            return false;
          }
        });
  }
}
