package com.tidewell.tideq.backup.cut;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicReference;

/**
 * One process's passage through one cut. Safe for any thread.
 *
 * <pre>
 * ARMED ── all are armed ──▶ READY ── an order, or a frame from past the cut ──▶ PAST ──▶ OVER
 *   └── a frame from past a cut ──▶ OVER
 * </pre>
 *
 * <p>Invariant: <b>a cut that holds an entry holds every entry that caused it.</b> A leader freezes
 * its group before it applies anything once its process is past the cut. From then on each frame of
 * that process says so, and takes its receiver past the cut before it is read. So whatever follows
 * from a later entry finds its leader frozen.
 *
 * <p>That needs every sender to take part. So each process notes whom it hears before it is past,
 * and the cut is given up unless all of them were armed, and lasted to the end.
 *
 * <p>Clients carry causes too, and no bit. So <b>the cut undoes each delete that began while its
 * process was ready.</b> None is past until all are ready, so any other delete in the cut began
 * before anything was frozen, and the cut has every send that had been answered by then.
 */
final class Wave {
  private enum Stage {
    ARMED,
    READY,
    PAST,
    OVER
  }

  private final AtomicReference<Stage> stage = new AtomicReference<>(Stage.ARMED);
  private final Set<Integer> heard = new ConcurrentSkipListSet<>();

  /** Call it before the frame's messages are delivered. */
  void hear(int peer, boolean isPast) {
    var now = stage.get();
    if (now == Stage.PAST || now == Stage.OVER) return;
    // Until all are armed, this may be left over from another cut, and could reach one that is not.
    if (isPast && !stage.compareAndSet(Stage.ARMED, Stage.OVER)) pass();
    if (!heard.contains(peer)) heard.add(peer);
  }

  /** Returns false if the cut is spoiled. */
  boolean ready() {
    stage.compareAndSet(Stage.ARMED, Stage.READY);
    return stage.get() != Stage.OVER;
  }

  void pass() {
    stage.compareAndSet(Stage.READY, Stage.PAST);
  }

  /** It counts until the process has confirmed the cut. */
  void spoil() {
    stage.set(Stage.OVER);
  }

  boolean isReady() {
    return stage.get() == Stage.READY;
  }

  boolean isPast() {
    return stage.get() == Stage.PAST;
  }

  List<Integer> heard() {
    return List.copyOf(heard);
  }
}
