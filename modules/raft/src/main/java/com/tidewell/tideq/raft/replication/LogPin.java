package com.tidewell.tideq.raft.replication;

import com.tidewell.tideq.raft.log.RaftLog;
import com.tidewell.tideq.raft.membership.Membership;
import com.tidewell.tideq.raft.message.Message.Awaits;
import com.tidewell.tideq.raft.replica.Core;
import com.tidewell.tideq.raft.replica.Group;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps the entries that a member which is catching up will need next. A leader knows its
 * followers' needs. But any member may lead next, so the one that lags tells them all. See
 * journal/catching-up-under-changing-leaders.md.
 *
 * <p>What it asks for is kept even if sends must be refused for the room. So it asks only while it
 * gains, and a member that is stuck stops nobody. See journal/room-for-catching-up.md.
 */
public final class LogPin {
  /** It outlasts an election, and a pause of the one that lags. */
  private static final long WISH_MILLIS = 10_000;

  private record Wish(long index, long tick) {}

  private final Core<?> core;
  private final Group group;
  private final Map<Integer, Wish> wishes = new TreeMap<>();
  private long ticks;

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
    wishes.put(node, new Wish(awaits.index(), ticks));
    update();
  }

  public void tick() {
    ticks++;
    if (!wishes.isEmpty())
      wishes.values().removeIf(wish -> wish.tick < ticks - group.ticks(WISH_MILLIS));
    update();
  }

  public void update() {
    long baseIndex = core.log.baseIndex();
    var leadership = core.leadership();
    long awaited =
        leadership == null ? RaftLog.NO_PIN : leadership.followers.awaitedAfter(baseIndex);
    long wished = wishes.isEmpty() ? RaftLog.NO_PIN : lowestWish();
    core.log.pin(Math.min(awaited, wished));
    group.storage.claimFrom(core.log.addressAfter(wished));
  }

  /** A wish outlasts its need, so a leader goes by what the member has acknowledged since. */
  private long lowestWish() {
    var leadership = core.leadership();
    long lowest = RaftLog.NO_PIN;
    for (var wish : wishes.entrySet()) {
      var follower = leadership == null ? null : leadership.followers.find(wish.getKey());
      long heldIndex = Math.max(wish.getValue().index, follower == null ? 0 : follower.syncedIndex);
      lowest = Math.min(lowest, core.log.pinFor(heldIndex));
    }
    return lowest;
  }
}
