package com.tidewell.tideq.raft.replication;

import com.tidewell.tideq.raft.log.RaftLog;
import com.tidewell.tideq.raft.membership.Membership;
import com.tidewell.tideq.raft.message.Message.Awaits;
import com.tidewell.tideq.raft.replica.Core;
import com.tidewell.tideq.raft.replica.Group;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Keeps the entries that a member which is catching up will need next. A leader knows its
 * followers' needs. But any member may lead next, so the one that lags tells them all. See
 * journal/catching-up-under-changing-leaders.md.
 *
 * <p>What it asks for is kept even if sends must be refused for the room, while its {@link Wish} is
 * a claim. A member that is stuck does not ask.
 */
public final class LogPin {
  private final Core<?> core;
  private final Group group;
  private final Map<Integer, Wish> wishes = new TreeMap<>();

  public LogPin(Core<?> core) {
    this.core = core;
    group = core.group;
  }

  /** Asks the other members to keep the entries after that index. Repeat it at each tick. */
  public void ask(Membership membership, long index) {
    for (int member : membership.seats().keySet()) {
      if (member != group.self) group.send(member, new Awaits(index));
    }
  }

  public void onAwaits(int node, Awaits awaits) {
    wishes
        .computeIfAbsent(node, _ -> new Wish(group, node))
        .renew(heldIndex(node, awaits.index()), core.log);
    update();
  }

  public void tick() {
    if (!wishes.isEmpty()) {
      wishes.forEach((node, wish) -> wish.tick(pinFor(node, wish) == RaftLog.NO_PIN));
      wishes.values().removeIf(Wish::hasLapsed);
    }
    update();
  }

  public void update() {
    long baseIndex = core.log.baseIndex();
    var leadership = core.leadership();
    long awaited =
        leadership == null ? RaftLog.NO_PIN : leadership.followers.awaitedAfter(baseIndex);
    long wished = wishes.isEmpty() ? RaftLog.NO_PIN : lowestOf(_ -> true);
    long claimed = wishes.isEmpty() ? RaftLog.NO_PIN : lowestOf(Wish::isClaim);
    core.log.pin(Math.min(awaited, wished));
    group.storage.claimFrom(core.log.addressAfter(claimed));
  }

  private long lowestOf(Predicate<Wish> counts) {
    long lowest = RaftLog.NO_PIN;
    for (var wish : wishes.entrySet()) {
      if (counts.test(wish.getValue()))
        lowest = Math.min(lowest, pinFor(wish.getKey(), wish.getValue()));
    }
    return lowest;
  }

  private long pinFor(int node, Wish wish) {
    return core.log.pinFor(heldIndex(node, wish.index()));
  }

  /** A wish outlasts its need, so a leader goes by what the member has acknowledged since. */
  private long heldIndex(int node, long askedIndex) {
    var leadership = core.leadership();
    var follower = leadership == null ? null : leadership.followers.find(node);
    return Math.max(askedIndex, follower == null ? 0 : follower.syncedIndex);
  }
}
