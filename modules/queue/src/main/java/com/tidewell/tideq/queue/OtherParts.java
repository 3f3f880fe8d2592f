package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Reply;
import java.util.BitSet;

/**
 * Sees to it that the other parts of a wide queue have the first part's redrive task. The gateway
 * that began it may have stopped halfway. Each leader asks anew, since a repeat changes nothing.
 */
final class OtherParts {
  /** A part that fails is not asked more often. */
  private static final long ASK_EVERY_MILLIS = 1_000;

  private final Engine.Courier courier;
  private final Engine.Names names;
  private final long taskId;
  private final BitSet haveIt = new BitSet();
  private final BitSet beingAsked = new BitSet();
  private long nextAskMillis;

  OtherParts(Engine.Courier courier, Engine.Names names, long taskId) {
    this.courier = courier;
    this.names = names;
    this.taskId = taskId;
  }

  boolean isFor(Redrive task) {
    return task.id() == taskId;
  }

  boolean allHave(Redrive task) {
    return !task.start().leadsOthers() || haveIt.cardinality() == task.start().width() - 1;
  }

  /** A part that this node's copy of the catalog lacks is left for a later time. */
  void tell(long subject, Redrive task, long nowMillis) {
    if (allHave(task) || nowMillis < nextAskMillis) return;
    nextAskMillis = nowMillis + ASK_EVERY_MILLIS;

    var parts = names.partsOf(subject);
    for (int i = 1; i < Math.min(task.start().width(), parts.size()); i++) {
      if (haveIt.get(i) || beingAsked.get(i)) continue;
      int index = i;
      beingAsked.set(index);
      courier.call(
          parts.get(index),
          task.status() == Redrive.Status.CANCELLING
              ? new Call.CancelRedrive(taskId, /* barsStart= */ true)
              : task.startOn(index),
          reply -> {
            beingAsked.clear(index);
            if (reply instanceof Reply.Redrives(var tasks) && tasks.stream().anyMatch(this::isFor))
              haveIt.set(index);
          });
    }
  }
}
