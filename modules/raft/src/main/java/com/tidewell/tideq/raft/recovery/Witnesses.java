package com.tidewell.tideq.raft.recovery;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Ports;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Keeps a few nodes told of how far this one's log is synced, so that they can refute an old disk
 * while its shards' other nodes are away. The node calls them at its start, and each second in
 * which it has promised more. The frame of a call carries the stamp, and their greetings do the
 * rest.
 *
 * <p>Invariant: <b>a witness never passes a disk.</b> It cannot know what it has not heard of. See
 * journal/witnesses-only-refute.md.
 */
final class Witnesses {
  private static final long CALL_MILLIS = 1_000;

  /** Release 0.4.0 names the watch that it begins, its time, and the watch that it asks about. */
  private record Call(long calledMillis) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.bool(true).fixed64(0).fixed64(calledMillis).fixed64(0).fixed64(0);
    }
  }

  /** To release 0.4.0, its end says that the call was heard, and that no watch is remembered. */
  private record Answer(long watch, long calledMillis) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.bool(false).fixed64(watch).fixed64(calledMillis).bool(true).bool(false);
    }
  }

  private final RollbackDetector detector;
  private final Loop loop;
  private final Peers peers;
  private final Supplier<List<Integer>> choice;
  private final Map<Integer, Long> answeredCallMillis = new HashMap<>();

  /** The node's stamp at the last call, and the first call that carried it. */
  private long stamp = -1;

  private long stampedMillis;

  Witnesses(RollbackDetector detector, Loop loop, Peers peers, Supplier<List<Integer>> choice) {
    this.detector = detector;
    this.loop = loop;
    this.peers = peers;
    this.choice = choice;
  }

  void start() {
    peers.listen(Ports.WITNESS, this::receive);
    call();
  }

  private void call() {
    loop.onNextBeat(CALL_MILLIS, this::call);
    if (stamp != detector.stamp()) {
      stamp = detector.stamp();
      stampedMillis = loop.nowMillis();
    }
    for (int node : choice.get()) {
      if (answeredCallMillis.getOrDefault(node, Long.MIN_VALUE) < stampedMillis)
        peers.sendUrgent(node, Ports.WITNESS, new Call(loop.nowMillis()));
    }
  }

  private void receive(int node, Decoder in) {
    boolean isCall = in.bool();
    long watch = in.fixed64();
    long calledMillis = in.fixed64();
    if (isCall) peers.sendUrgent(node, Ports.WITNESS, new Answer(watch, calledMillis));
    else answeredCallMillis.merge(node, calledMillis, Math::max);
  }
}
