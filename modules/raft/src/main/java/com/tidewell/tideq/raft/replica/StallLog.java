package com.tidewell.tideq.raft.replica;

import com.tidewell.tideq.raft.replication.Progress;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Says what a group waits for, once in each stall. */
public final class StallLog {
  /** A tick passes before a stall is seen, so this logs each that lasts a second. */
  public static final long STALL_MILLIS = 900;

  private static final Logger LOG = LoggerFactory.getLogger(StallLog.class);

  private final Core<?> core;
  private final Group group;
  private boolean hasHadLeader;
  private int leaderlessTicks;

  StallLog(Core<?> core) {
    this.core = core;
    group = core.group;
  }

  void tick() {
    var leadership = core.leadership();
    if (leadership != null && leadership.rounds.stuckTicks() == group.ticks(STALL_MILLIS) - 2)
      LOG.warn(
          "Group {} commits nothing, with {} entries waiting. This disk has been syncing for {} ms; {}. Delays: {}",
          group.id,
          core.log.lastIndex() - core.log.appliedIndex(),
          group.storage.stalledMillis(),
          Arrays.stream(leadership.followers.all())
              .map(this::describe)
              .collect(Collectors.joining("; ")),
          core.succession.describeDelays());
    // Neither a node that starts before its peers is stalled, nor a replica that has moved away.
    hasHadLeader |= core.leader() != 0;
    leaderlessTicks =
        core.leader() == 0 && hasHadLeader && !core.succession.declines() ? leaderlessTicks + 1 : 0;
    // It took three ticks or more to find the last one silent.
    if (leaderlessTicks == group.ticks(STALL_MILLIS) - 3)
      LOG.warn(
          "Group {} has no leader in term {}. This replica {}, and its disk has been syncing for {} ms",
          group.id,
          core.term(),
          core.election.describe(),
          group.storage.stalledMillis());
  }

  private String describe(Progress follower) {
    return "node %d is %s, %s, lacks %d entries and has been silent for %d ms%s%s"
        .formatted(
            follower.node,
            follower.trust,
            follower.mode,
            core.log.lastIndex() - follower.syncedIndex,
            Math.max(0, follower.silentTicks - 1) * group.settings.heartbeatMillis(),
            group.peers.isCongested(follower.node) ? ", on a congested link" : "",
            follower.exhausted ? ", with a full disk" : "");
  }
}
