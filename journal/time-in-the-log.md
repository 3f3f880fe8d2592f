# Time in the log

**Decision.** Timers run on the leader's monotonic clock, which is stamped on entries and sent in heartbeats. It can run slow, as in an outage, and never fast.

## The problem
Visibility timeouts, delays and dedup windows must end at the same entry on every replica. They must
not end early because a wall clock jumped, or because an outage kept a worker from extending its
lease: that hands one job to two workers.

## Options
All were reasoned about. Only the last was built.

| Option | Why not |
|---|---|
| The leader's wall clock, made monotonic | A forward jump ends every lease at once, and for good. |
| The newest entry's time plus the new leader's own clock up to its last contact | The first design. A follower that is paused for an hour and then reads a queued heartbeat counts the hour. |
| A time entry every few seconds | An idle cluster replicates and syncs for ever, in every group. |
| **The leader's time in each heartbeat** | Chosen. A successor starts from a time that a leader really reached. |

## Details that mattered
- **A paused leader is an outage too.** If a whole cluster is frozen, the leader wakes still leading.
  Each tick reads the clock, so a gap counts for at most 600 ms. `LogTimeTest` pauses all nodes for an
  hour and finds less than a second gone.
- **A new leader's time replaces the old one's, even if it is lower.** A cut-off leader runs on for a
  second. Taking the maximum would add that second at each flap. Entries are still never stamped
  below their predecessor.
- **Heartbeats are not durable.** An idle cluster that restarts daily would never reach a four-day
  retention. Each replica therefore notes the time in its own log once a minute, if no entry has. All
  groups of a node do it on one tick. The test allows an idle node 5 syncs in two minutes.
- **The deadline is judged once, when the leader stamps.** The stamp never changes, so that equals
  judging it at every apply, and a late command costs no disk.

## What it costs
Log time runs slow, never fast: by a failover's length plus up to 100 ms, and by up to a minute when
a whole idle group restarts. A message then appears late. The random simulation checks that time
never falls in the log, and that it ends no more than a heartbeat ahead of the simulated clock.

The whole-cluster simulator later showed that time could still leap, by way of a cut-off leader's
saved reading. See [what the simulator found](what-the-simulator-found.md).
