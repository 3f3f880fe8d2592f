package com.tidewell.tideq.raft.replication;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Prefetchable;
import com.tidewell.tideq.raft.log.RaftLog;
import com.tidewell.tideq.raft.membership.Membership;
import com.tidewell.tideq.raft.recovery.Trust;
import com.tidewell.tideq.raft.replica.Group;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The other members as the leader sees them, and the arithmetic of majorities. */
public final class Followers {
  private final Group group;
  private final RaftLog log;
  private final ToLongFunction<Progress> roomOf = this::roomOf;
  private final Predicate<Progress> carriesCommits = this::carriesCommits;
  private final ToLongFunction<Progress> roomOfCarrier = this::roomOfCarrier;

  /** The room of a majority, as this replica knew it before it led. */
  private final long inheritedRoomBytes;

  /** Replaced and never changed, so that a callback may change the membership during a loop. */
  private Progress[] all = {};

  private int majority;

  /** Null unless it is joint, which is too brief to be worth a fast count. */
  private @Nullable Membership joint;

  Followers(Group group, RaftLog log, long inheritedRoomBytes) {
    this.group = group;
    this.log = log;
    this.inheritedRoomBytes = inheritedRoomBytes;
  }

  public Progress[] all() {
    return all;
  }

  public boolean areJoint() {
    return joint != null;
  }

  /** Whether the leader is a majority by itself. */
  public boolean areNotNeeded() {
    return majority == 1;
  }

  long prefetch() {
    long sum = 0;
    for (var follower : all)
      sum +=
          follower.nextIndex + follower.toldCommit + Prefetchable.start(follower.catchUpThrottle);
    return sum;
  }

  public @Nullable Progress find(int node) {
    for (var follower : all) {
      if (follower.node == node) return follower;
    }
    return null;
  }

  void adopt(Membership membership, long nextIndex) {
    var adopted = new ArrayList<Progress>();
    for (int node : membership.seats().keySet()) {
      if (node == group.self) continue;
      var known = find(node);
      var follower = known != null ? known : new Progress(node, nextIndex, group, log);
      follower.voter = membership.isVoter(node);
      adopted.add(follower);
    }
    all = adopted.toArray(Progress[]::new);
    majority = membership.voters().size() / 2 + 1;
    joint = membership.isJoint() ? membership : null;
  }

  /** The highest value that a majority has reached, counting the leader and trusted voters. */
  long reachedByMajority(long own, ToLongFunction<Progress> value) {
    long best = isReached(own, own, value) ? own : 0;
    for (var follower : all) {
      long candidate = value.applyAsLong(follower);
      if (candidate > best && isReached(candidate, own, value)) best = candidate;
    }
    return best;
  }

  /** Whether the leader and the voters that pass the test are a majority. */
  public boolean majority(Predicate<Progress> test) {
    if (joint != null) return hasMajority(joint, true, test);
    int count = 1;
    for (var follower : all) {
      if (follower.voter && test.test(follower)) count++;
    }
    return count >= majority;
  }

  public boolean everyVoter(Predicate<Progress> test) {
    return Arrays.stream(all).allMatch(follower -> !follower.voter || test.test(follower));
  }

  boolean anyIsSuspect() {
    for (var follower : all) {
      if (follower.trust != Trust.TRUSTED) return true;
    }
    return false;
  }

  boolean isActive(Progress follower) {
    return follower.incarnation != 0 && follower.silentTicks < group.electionTicks();
  }

  public boolean isSound(Progress follower) {
    return isActive(follower) && follower.trust == Trust.TRUSTED;
  }

  /** Whether the leader can commit, or will be able to once it has vouched for the copies. */
  boolean hasQuorum() {
    Predicate<Progress> heard = follower -> follower.silentTicks < group.longestElectionTicks();
    return majority(heard.and(Progress::counts))
        || (everyVoter(heard) && majority(follower -> follower.trust != Trust.LOST));
  }

  /** Whether nothing can be committed until some follower has caught up. */
  public boolean needCatchUp(long appliedIndex) {
    return !majority(follower ->
        isSound(follower)
            && follower.mode == Progress.Mode.STREAMING
            && follower.nextIndex > appliedIndex);
  }

  /** See {@code Replica.roomBytes}. The leader writes every entry, so it must not be exhausted. */
  public long roomBytes() {
    return group.storage.isExhausted() ? 0 : roomOfMajority();
  }

  /**
   * A majority is not enough: while that is full, an exhausted follower is sent new entries too.
   */
  public boolean haveReserveToLend() {
    for (var follower : all) {
      if (follower.exhausted && isActive(follower)) return false;
    }
    return !group.storage.isExhausted();
  }

  /**
   * Without a majority nothing commits, and the disks are not to be blamed for that. A follower
   * that is being restored has room only because the others hold the log for it, so theirs counts.
   */
  public long roomOfMajority() {
    long own = group.storage.roomBytes();
    if (anyIsBeingRestored() && majority(carriesCommits))
      return reachedByMajority(own, roomOfCarrier);
    long room = reachedByMajority(own, roomOf);
    return room > 0 || majority(this::isSound) ? room : own;
  }

  private boolean carriesCommits(Progress follower) {
    return isSound(follower) && !follower.isBeingRestored;
  }

  private long roomOfCarrier(Progress follower) {
    return follower.isBeingRestored ? 0 : roomOf(follower);
  }

  private boolean anyIsBeingRestored() {
    for (var follower : all) {
      if (follower.isBeingRestored) return true;
    }
    return false;
  }

  /** Whether new entries must wait, so that a follower can catch up. */
  boolean areThrottling(long lastIndex) {
    for (var follower : all) {
      if (!follower.catchUpThrottle.admitsAfter(lastIndex)) return true;
    }
    return false;
  }

  long heldByAll() {
    long held = Long.MAX_VALUE;
    for (var follower : all) held = Math.min(held, follower.syncedIndex);
    return held;
  }

  /** The lowest index, from the base on, after which a follower that is there needs the log. */
  long awaitedAfter(long baseIndex) {
    long lowest = RaftLog.NO_PIN;
    for (var follower : all) {
      long index =
          switch (follower.mode) {
            case STREAMING -> follower.syncedIndex;
            case SNAPSHOT -> follower.snapshotIndex;
            case PROBING -> -1;
          };
      boolean heard = follower.silentTicks < group.longestElectionTicks();
      if (heard && index >= baseIndex) lowest = Math.min(lowest, index);
    }
    return lowest;
  }

  /** One that has had no time to answer a new leader is not taken for full. */
  private long roomOf(Progress follower) {
    if (follower.silentTicks >= group.electionTicks()) return 0;
    if (follower.incarnation != 0) return follower.roomBytes;
    return Math.max(inheritedRoomBytes, group.storage.roomBytes());
  }

  private boolean isReached(long candidate, long own, ToLongFunction<Progress> value) {
    if (joint != null) {
      return hasMajority(
          joint,
          own >= candidate,
          follower -> follower.counts() && value.applyAsLong(follower) >= candidate);
    }
    int count = own >= candidate ? 1 : 0;
    for (var follower : all) {
      if (follower.counts() && value.applyAsLong(follower) >= candidate) count++;
    }
    return count >= majority;
  }

  private boolean hasMajority(Membership membership, boolean ownWord, Predicate<Progress> test) {
    return membership.hasMajority(node ->
        node == group.self ? ownWord : test.test(Invariant.present(find(node), "a follower")));
  }
}
