package com.tidewell.tideq.raft.recovery;

import static com.tidewell.tideq.raft.recovery.Notebook.DOUBTS;
import static com.tidewell.tideq.raft.recovery.Notebook.GROUP_DOUBTS;
import static com.tidewell.tideq.raft.recovery.Notebook.WENT_BACK;

import com.tidewell.tideq.base.Encodable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/**
 * This node's {@link Doubts} about its disk, as they are saved, and the {@link Proof} that answers
 * them. They change on the housekeeping loop, but for {@link #raiseUnsaved}. Any thread may read.
 */
final class DoubtLedger {
  private final Notebook notebook;
  private volatile Doubts doubts;
  private volatile Proof proof = Proof.NONE;

  /** By group, a {@link Doubts#soundFrom} that concerns it alone. */
  private final Map<Integer, Long> groupSoundFrom = new ConcurrentHashMap<>();

  /** The {@link Doubts#copies} of the last start at which the disk was behind its mark, or 0. */
  private volatile int wentBackAtCopies;

  private int unsyncedDoubts;

  DoubtLedger(Notebook notebook) {
    this.notebook = notebook;
    var savedDoubts = notebook.read(DOUBTS);
    doubts = savedDoubts == null ? Doubts.NONE : Doubts.decode(savedDoubts);
    var savedGroups = notebook.read(GROUP_DOUBTS);
    while (savedGroups != null && savedGroups.remaining() > 0)
      groupSoundFrom.put(savedGroups.smallNumber(), savedGroups.fixed64());
    var wentBack = notebook.read(WENT_BACK);
    wentBackAtCopies = wentBack == null ? 0 : wentBack.smallNumber();
  }

  Doubts ofNode() {
    return doubts;
  }

  Doubts ofGroup(int group) {
    Long rank = groupSoundFrom.isEmpty() ? null : groupSoundFrom.get(group);
    return rank == null ? doubts : doubts.withSoundFrom(rank);
  }

  synchronized void raise(UnaryOperator<Doubts> change) {
    var raised = change.apply(doubts);
    record(DOUBTS, raised);
    doubts = raised;
  }

  /** It holds at once. A later {@link #raise} saves it. */
  synchronized void raiseUnsaved(UnaryOperator<Doubts> change) {
    doubts = change.apply(doubts);
  }

  void raiseOnly(List<Integer> groups, long soundFrom) {
    var raised = new TreeMap<>(groupSoundFrom);
    groups.forEach(group -> raised.put(group, soundFrom));
    record(GROUP_DOUBTS, out -> raised.forEach((group, from) -> out.number(group).fixed64(from)));
    groupSoundFrom.putAll(raised);
  }

  void whenSaved(Runnable next) {
    if (unsyncedDoubts > 0) notebook.whenSynced(next);
    else next.run();
  }

  /** The mark tells it only once, since this run or a reboot replaces that. */
  void noteWentBack() {
    int copies = doubts.copies();
    notebook.write(WENT_BACK, out -> out.number(copies));
    wentBackAtCopies = copies;
  }

  int wentBackAtCopies() {
    return wentBackAtCopies;
  }

  void accept(Proof given) {
    proof = given;
  }

  Proof proof() {
    return proof;
  }

  private void record(int number, Encodable raised) {
    notebook.write(number, raised);
    unsyncedDoubts++;
    notebook.whenSynced(() -> unsyncedDoubts--);
  }
}
