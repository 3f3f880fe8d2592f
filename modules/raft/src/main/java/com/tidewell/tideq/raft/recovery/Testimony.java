package com.tidewell.tideq.raft.recovery;

import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Ports;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * The other end of {@link Witnesses}: the watches that this process has kept over its peers. They
 * are never saved, since a node that was down cannot know what it has missed.
 *
 * <p>A new watch ends all others but the one on its caller's disk. They belong to disks that the
 * node has left, and a greeting refutes such a disk only in the groups that its sender hosts.
 */
final class Testimony {
  /**
   * A node's call to a witness.
   *
   * @param calledMillis by the caller's own clock
   * @param sharedMillis the same moment by the cluster's
   * @param held the watch that it asks about, or else the one on its disk, or 0
   */
  record Question(long watch, long calledMillis, long sharedMillis, long held)
      implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.bool(true).fixed64(watch).fixed64(calledMillis).fixed64(sharedMillis).fixed64(held);
    }
  }

  record Answer(long watch, long calledMillis, boolean isWatching, boolean remembers)
      implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.bool(false).fixed64(watch).fixed64(calledMillis).bool(isWatching).bool(remembers);
    }
  }

  private final ClusterClock clock;
  private final Peers peers;
  private final BiConsumer<Integer, Answer> onAnswer;
  private final Map<Integer, Set<Long>> watches = new HashMap<>();
  private int longLeaps;

  Testimony(Loop loop, Peers peers, BiConsumer<Integer, Answer> onAnswer) {
    clock = loop.clusterClock();
    this.peers = peers;
    this.onAnswer = onAnswer;
  }

  void listen() {
    peers.listen(Ports.WITNESS, this::receive);
  }

  private void receive(int node, Decoder in) {
    if (in.bool())
      answer(node, new Question(in.fixed64(), in.fixed64(), in.fixed64(), in.fixed64()));
    else onAnswer.accept(node, new Answer(in.fixed64(), in.fixed64(), in.bool(), in.bool()));
  }

  private void answer(int node, Question question) {
    // This machine has not run throughout.
    if (longLeaps != clock.longLeaps()) watches.clear();
    longLeaps = clock.longLeaps();
    var kept = watches.computeIfAbsent(node, _ -> new HashSet<>());
    if (!kept.contains(question.watch)) kept.removeIf(watch -> watch != question.held);
    // A caller that was restored with its memory names a watch that may be long over.
    long lateMillis = clock.shared(clock.nowMillis()) - question.sharedMillis;
    boolean isWatching = Math.abs(lateMillis) < Witnesses.LAPSE_MILLIS;
    if (isWatching) kept.add(question.watch);
    peers.sendUrgent(
        node,
        Ports.WITNESS,
        new Answer(
            question.watch, question.calledMillis, isWatching, kept.contains(question.held)));
  }
}
