package com.tidewell.tideq.stream;

import com.tidewell.tideq.stream.retry.DedupBudget;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows whose dedup keys some replica has no memory for. It only decides what this node proposes.
 * What a command does never depends on it, so replicas of any size stay the same.
 */
final class Crowding {
  private static final Logger LOG = LoggerFactory.getLogger(Crowding.class);
  private static final long NOTICE_GAP_MILLIS = 250;

  /** Several gaps, so that one lost or late notice lets nothing through. */
  private static final long NOTICE_LASTS_MILLIS = 2_000;

  private static final long WARNING_GAP_MILLIS = 600_000;

  /** One append in so many is counted, for as many, so that the others pay nothing for it. */
  private static final int SAMPLED = 64;

  private record Notice(int node, DedupBudget.Level level, long untilMillis) {}

  private final StreamContext context;
  private final DedupBudget budget;

  /** At most one from each replica. */
  private final List<Notice> notices = new ArrayList<>();

  private long nextNoticeMillis = Long.MIN_VALUE;
  private long nextWarningMillis = Long.MIN_VALUE;

  Crowding(StreamContext context) {
    this.context = context;
    budget = context.settings().dedupBudget();
  }

  boolean hasRoomForSends(long subject) {
    if (notices.isEmpty() && budget.isLow()) return true;
    long nowMillis = context.loop().nowMillis();
    return levels(nowMillis).stream()
        .allMatch(level -> budget.admitsSend(subject, level, nowMillis));
  }

  boolean hasRoomForMarks(long subject) {
    long nowMillis = context.loop().nowMillis();
    return levels(nowMillis).stream()
        .allMatch(level -> budget.admitsMark(subject, level, nowMillis));
  }

  void applied(long index, Command command, boolean isNew) {
    if (command instanceof Append append) {
      if (HashCommon.mix(index) % SAMPLED == 0 && isNew)
        budget.countAppends(append.subject, SAMPLED, context.loop().nowMillis());
    } else if (command instanceof Command.Mark mark) {
      if (isNew) budget.countMark(mark.subject(), context.loop().nowMillis());
      if (mark.byName() != null) budget.countRecord(mark.subject(), context.loop().nowMillis());
    }
    if (!budget.isLow()) giveNotice();
  }

  void peerIsCrowded(int node, DedupBudget.Level level) {
    notices.removeIf(notice -> notice.node == node);
    notices.add(new Notice(node, level, context.loop().nowMillis() + NOTICE_LASTS_MILLIS));
  }

  private List<DedupBudget.Level> levels(long nowMillis) {
    notices.removeIf(notice -> notice.untilMillis <= nowMillis);
    var levels = new ArrayList<>(List.of(budget.level()));
    notices.forEach(notice -> levels.add(notice.level));
    return levels;
  }

  /** Refused sends pass through the log too, so notices go on for as long as sends keep coming. */
  private void giveNotice() {
    long nowMillis = context.loop().nowMillis();
    if (nowMillis < nextNoticeMillis) return;
    nextNoticeMillis = nowMillis + NOTICE_GAP_MILLIS;
    for (int node : context.otherReplicas(0))
      context.send(node, new BodyMessage.Crowded(budget.level()));
    if (nowMillis < nextWarningMillis) return;
    nextWarningMillis = nowMillis + WARNING_GAP_MILLIS;
    LOG.warn(
        "Group {} may refuse the heaviest senders: this node's memory for dedup keys is nearly full. Raise memoryMb.",
        context.group());
  }
}
