package com.tidewell.tideq.queue.move;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Collects the queues of a recovered shard to which this one may have to send messages again. */
public final class Debts {
  /** The shard, and how many losses its stream has been through. */
  public record Loss(int shard, long count) {}

  private final Loss loss;
  private final Set<Long> subjects = new TreeSet<>();
  private boolean areAllKnown = true;

  Debts(Loss loss) {
    this.loss = loss;
  }

  public Loss loss() {
    return loss;
  }

  public boolean concern(Part queue) {
    return queue.shard() == loss.shard;
  }

  public void add(Part queue) {
    subjects.add(queue.subject());
  }

  public void addUnknown() {
    areAllKnown = false;
  }

  boolean areNone() {
    return areAllKnown && subjects.isEmpty();
  }

  Reply.Owed toReply() {
    return new Reply.Owed(List.copyOf(subjects), areAllKnown);
  }
}
