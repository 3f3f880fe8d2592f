package com.tidewell.tideq.base;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntConsumer;

/** Hands what reaches a node to the loop that listens for it. Safe for any thread. */
public final class Switchboard {
  private record Listener(Loop loop, Peers.Receiver receiver) {}

  private record Watcher(Loop loop, IntConsumer listener) {}

  private final Map<Integer, Listener> ports = new ConcurrentHashMap<>();
  private final List<Watcher> watchers = new CopyOnWriteArrayList<>();

  /**
   * Delivers at once if the listener is on the caller's loop, which saves a hand-over.
   *
   * @return whether the message now waits for another loop
   */
  @CanIgnoreReturnValue
  public boolean deliver(Loop caller, int fromNode, int port, Bytes message) {
    var listener = ports.get(port);
    if (listener == null) return false;
    if (listener.loop.equals(caller)) {
      listener.receiver.receive(fromNode, new Decoder(message));
      return false;
    }
    listener.loop.execute(() -> deliver(listener.loop, fromNode, port, message));
    return true;
  }

  public void linkLost(int node) {
    for (var watcher : watchers) {
      watcher.loop.execute(() -> {
        if (watchers.contains(watcher)) watcher.listener.accept(node);
      });
    }
  }

  /** The listening half of {@link Peers}, for one loop. */
  public abstract static class Line implements Peers {
    private final Switchboard switchboard;
    private final Loop loop;

    protected Line(Switchboard switchboard, Loop loop) {
      this.switchboard = switchboard;
      this.loop = loop;
    }

    @Override
    public void listen(int port, Receiver receiver) {
      switchboard.ports.put(port, new Listener(loop, receiver));
    }

    @Override
    public final void stopListening(int port) {
      switchboard.ports.remove(port);
    }

    @Override
    public final Runnable onLinkLost(IntConsumer listener) {
      var watcher = new Watcher(loop, listener);
      switchboard.watchers.add(watcher);
      return () -> switchboard.watchers.remove(watcher);
    }
  }
}
