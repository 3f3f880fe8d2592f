package com.tidewell.tideq.raft.recovery;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.raft.recovery.Testimony.Answer;
import com.tidewell.tideq.raft.recovery.Testimony.Question;
import com.tidewell.tideq.raft.replica.Group;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets nodes that stayed up show that this one's disk is current, when its own memory cannot.
 *
 * <p>Each second in which it has promised more, the node calls a few witnesses, and each frame
 * tells how far its log is synced. While most of them keep up, the disk says so, in a {@link
 * Watch}. After a reboot the node asks them whether they remember that watch. Those that do have
 * listened ever since, and their greetings have said whether they heard of more than the disk
 * holds.
 *
 * <p>So an old disk passes only if it is from about the last write that most witnesses heard of,
 * before its node died or was cut off from them. An earlier one lacks what they heard of, and a
 * later one has no watch.
 */
final class Witnesses {
  private static final Logger LOG = LoggerFactory.getLogger(Witnesses.class);

  private static final long CALL_MILLIS = 1_000;

  /** An idle node calls only so that a witness which has restarted keeps watch again. */
  private static final long IDLE_CALL_MILLIS = 60_000;

  /** A watch ends when most witnesses are that far behind. */
  static final long LAPSE_MILLIS = 3_000;

  /**
   * A time in which most of those nodes were hearing this one.
   *
   * @param copies the node's {@link Doubts#copies} throughout
   */
  private record Watch(long id, List<Integer> nodes, int copies) implements Encodable {
    /** Of the witnesses and the node itself, which has no say. */
    boolean hasMajority(Predicate<Integer> agrees) {
      return 2 * nodes.stream().filter(agrees).count() > nodes.size() + 1;
    }

    @Override
    public void encode(Encoder out) {
      out.fixed64(id).list(nodes, (to, node) -> to.number(node)).number(copies);
    }

    static Watch decode(Decoder in) {
      return new Watch(in.fixed64(), in.list(Decoder::smallNumber), in.smallNumber());
    }
  }

  private final RollbackDetector detector;
  private final Notebook notebook;
  private final Loop loop;

  /** What the disk says. */
  private @Nullable Watch saved;

  /** The one that the calls name. It is saved once most have answered. */
  private Watch offered = new Watch(0, List.of(), -1);

  private final Map<Integer, Long> answeredCallMillis = new HashMap<>();

  /** When each of the present and recent witnesses last was one. */
  private final Map<Integer, Long> neededMillis = new HashMap<>();

  /** Most witnesses know all that was promised before then. */
  private long watchedMillis;

  /** The node's stamp at the last call, and the first call that carried it. */
  private long stamp;

  private long stampedMillis;

  /** The one that was saved when the disk last fell under doubt, until that is lifted. */
  private @Nullable Watch appealed;

  private final Set<Integer> remembering = new HashSet<>();

  Witnesses(RollbackDetector detector, Notebook notebook, Loop loop) {
    this.detector = detector;
    this.notebook = notebook;
    this.loop = loop;
    var record = notebook.read(Notebook.WATCH);
    if (record != null && record.remaining() > 0) saved = Watch.decode(record);
  }

  /** After this the disk gives no witness a say, until most have answered again. */
  void endWatch() {
    if (saved != null) notebook.write(Notebook.WATCH, _ -> {});
    saved = null;
  }

  void start(Peers peers, Supplier<List<Integer>> choice) {
    stampedMillis = loop.nowMillis();
    watchedMillis = stampedMillis - 1;
    new Testimony(loop, peers, this::onAnswer).listen();
    call(peers, choice);
  }

  private void call(Peers peers, Supplier<List<Integer>> choice) {
    loop.onNextBeat(CALL_MILLIS, () -> call(peers, choice));
    offer(choice.get());
    long now = loop.nowMillis();
    if (stamp != detector.stamp()) {
      stamp = detector.stamp();
      stampedMillis = now;
    }
    if (watchedMillis >= stampedMillis) watchedMillis = now;
    if (saved != null && saved.copies == offered.copies && now - watchedMillis >= LAPSE_MILLIS)
      endWatch();
    var clock = loop.clusterClock();
    var held = appealed == null ? saved : appealed;
    var question =
        new Question(offered.id, now, clock.shared(clock.nowMillis()), held == null ? 0 : held.id);
    var called = new TreeSet<>(offered.nodes);
    if (saved != null) called.addAll(saved.nodes);
    if (appealed != null) called.addAll(appealed.nodes);
    long dueMillis = Math.max(stampedMillis, now - IDLE_CALL_MILLIS);
    for (int node : called) {
      if (!hasAnswered(node, dueMillis)) peers.sendUrgent(node, Ports.WITNESS, question);
    }
    dismissAllBut(called, question, peers);
  }

  /** A former witness hears of no more writes. A watch that no disk holds ends all its others. */
  private void dismissAllBut(Set<Integer> called, Question question, Peers peers) {
    long now = question.calledMillis();
    called.forEach(node -> neededMillis.put(node, now));
    neededMillis.values().removeIf(millis -> now - millis > IDLE_CALL_MILLIS);
    var dismissal = new Question(~question.watch(), now, question.sharedMillis(), 0);
    for (int node : neededMillis.keySet()) {
      if (!called.contains(node)) peers.sendUrgent(node, Ports.WITNESS, dismissal);
    }
  }

  private boolean hasAnswered(int node, long sinceMillis) {
    return answeredCallMillis.getOrDefault(node, Long.MIN_VALUE) >= sinceMillis;
  }

  private void offer(List<Integer> nodes) {
    int copies = detector.doubts().copies();
    if (copies == offered.copies && nodes.equals(offered.nodes)) return;
    if (copies != offered.copies) {
      appealed = saved != null && saved.copies + 1 == copies ? saved : null;
      remembering.clear();
    }
    offered = new Watch(Group.randomId(loop), nodes, copies);
    answeredCallMillis.clear();
  }

  private void onAnswer(int node, Answer answer) {
    // Only what a witness says after the doubt arose can lift it.
    offer(offered.nodes);
    if (answer.watch() != offered.id) return;
    if (answer.remembers()) noteRemembered(node);
    if (answer.isWatching()) noteWatched(node, answer.calledMillis());
  }

  private void noteRemembered(int node) {
    remembering.add(node);
    if (appealed == null || !appealed.hasMajority(remembering::contains)) return;
    LOG.info("Nodes {} have run throughout, and said what they saw of this disk", remembering);
    detector.accept(new Proof(appealed.copies, offered.copies));
    appealed = null;
  }

  private void noteWatched(int node, long calledMillis) {
    answeredCallMillis.merge(node, calledMillis, Math::max);
    long now = loop.nowMillis();
    if (offered.hasMajority(each -> hasAnswered(each, stampedMillis))) {
      watchedMillis = Math.max(watchedMillis, stampedMillis);
    } else if (now - calledMillis < LAPSE_MILLIS
        && offered.hasMajority(each -> hasAnswered(each, calledMillis))) {
      watchedMillis = Math.max(watchedMillis, calledMillis);
    } else {
      return;
    }
    if (offered.equals(saved)) return;
    saved = offered;
    notebook.write(Notebook.WATCH, offered);
  }
}
