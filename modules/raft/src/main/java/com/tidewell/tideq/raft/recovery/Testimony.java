package com.tidewell.tideq.raft.recovery;

import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Ports;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BiConsumer;

/**
 * The other end of {@link Witnesses}: the watches that this process has kept over its peers. They
 * are never saved, since a node that was down cannot know what it has missed.
 */
final class Testimony {
  private static final int WATCHES_PER_PEER = 8;

  /**
   * A node's call to a witness.
   *
   * @param calledMillis by the caller's own clock
   * @param sharedMillis the same moment by the cluster's
   * @param appealed an earlier watch that it asks about, or 0
   */
  record Question(long watch, long calledMillis, long sharedMillis, long appealed)
      implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.bool(true).fixed64(watch).fixed64(calledMillis).fixed64(sharedMillis).fixed64(appealed);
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
  private final Map<Integer, SequencedSet<Long>> watches = new HashMap<>();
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
    var kept = watches.computeIfAbsent(node, _ -> new LinkedHashSet<>());
    // A caller that was restored with its memory names a watch that may be long over.
    long lateMillis = clock.shared(clock.nowMillis()) - question.sharedMillis;
    boolean isWatching = Math.abs(lateMillis) < Witnesses.LAPSE_MILLIS;
    if (isWatching && kept.add(question.watch) && kept.size() > WATCHES_PER_PEER)
      kept.removeFirst();
    peers.sendUrgent(
        node,
        Ports.WITNESS,
        new Answer(
            question.watch, question.calledMillis, isWatching, kept.contains(question.appealed)));
  }
}
