package com.tidewell.tideq.base;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Knows which loop listens on each of a node's ports. Safe for any thread. */
public final class Switchboard<L extends Loop> {
  /** The receiver may be called only on the loop. */
  public record Listener<L>(L loop, Peers.Receiver receiver) {}

  private record Watcher(Loop loop, IntConsumer listener, AtomicBoolean isOn) {}

  /** Those who hear of one kind of event. */
  private static final class Watchers {
    private final List<Watcher> watchers = new CopyOnWriteArrayList<>();

    Runnable add(Loop loop, IntConsumer listener) {
      var watcher = new Watcher(loop, listener, new AtomicBoolean(true));
      watchers.add(watcher);
      return () -> {
        watcher.isOn.set(false);
        watchers.remove(watcher);
      };
    }

    void tell(int node) {
      for (var watcher : watchers) {
        watcher.loop.execute(() -> {
          if (watcher.isOn.get()) watcher.listener.accept(node);
        });
      }
    }
  }

  private final Watchers ofLosses = new Watchers();
  private final Watchers ofPartings = new Watchers();
  private volatile AtomicReferenceArray<@Nullable Listener<L>> ports =
      new AtomicReferenceArray<>(0);

  public @Nullable Listener<L> listener(int port) {
    var known = ports;
    return port >= 0 && port < known.length() ? known.get(port) : null;
  }

  private synchronized void set(int port, @Nullable Listener<L> listener) {
    if (port >= ports.length()) {
      var more = new AtomicReferenceArray<@Nullable Listener<L>>(2 * port + 1);
      for (int i = 0; i < ports.length(); i++) more.set(i, ports.get(i));
      ports = more;
    }
    ports.set(port, listener);
  }

  public void linkLost(int node) {
    ofLosses.tell(node);
  }

  public void linkParted(int node) {
    ofPartings.tell(node);
  }

  /** The listening half of {@link Peers}, for one loop. */
  public abstract static class Line<L extends Loop> implements Peers {
    private final Switchboard<L> switchboard;
    private final L loop;

    protected Line(Switchboard<L> switchboard, L loop) {
      this.switchboard = switchboard;
      this.loop = loop;
    }

    @Override
    public final void listen(int port, Receiver receiver) {
      switchboard.set(port, new Listener<>(loop, receiver));
    }

    @Override
    public final void stopListening(int port) {
      switchboard.set(port, null);
    }

    @Override
    public final Runnable onLinkLost(IntConsumer listener) {
      return switchboard.ofLosses.add(loop, listener);
    }

    @Override
    public final Runnable onLinkParted(IntConsumer listener) {
      return switchboard.ofPartings.add(loop, listener);
    }
  }
}
