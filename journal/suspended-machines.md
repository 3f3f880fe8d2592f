# Suspended machines

**Decision.** A call's age is measured on a clock that every frame between nodes carries. A node that is behind leaps forward before it
reads the frame. The deadline is a time that the shard has reported, less the call's age at that report, plus 14 s. Where no peer can
vouch for an age, the call gets 503.

## The problem

A machine was suspended for 340 s with a send and a purge in its sockets, and the SDK retried both elsewhere. On waking, `ff4eea3` stored the send
again and purged five newer messages. It judged pauses on `CLOCK_MONOTONIC`, which had stood still. So the old calls looked new, and got their
deadlines from the shard's present time. The same held for calls in the accept backlog, at the gate, in the router and in catalog jobs.

## Options

All were reasoned about. Only the last was built.

| Option | Why not |
|---|---|
| `CLOCK_BOOTTIME`, or a jump of the wall clock | A hypervisor can stop those too. |
| The request's signed time | A client's clock may be 15 minutes off, and a key lasts 315 s. |
| Only a shard time that was heard before the call arrived | The plainest rule, but the first call to an idle shard has none, and would always fail. |
| The same, with every shard's time kept fresh on every node | Each node must hear from each leader every few seconds: at 1,000 nodes, a million links in an idle cluster. |
| Ask some witnesses for their clocks before such a first call | One more round trip, and a healthy shard is unusable while its caller's witnesses are away. |
| A clock in the router's probes and the leader's answers | A node that wakes can be elected, and then answers itself from its own stale clock. So can its replica of the catalog. |
| **A clock in every frame** | Chosen. Whatever a node learns, it learns the time with it. It costs 32 bytes a frame, and nothing for each call. |

The deadline is still counted from a time that the shard had reached before the call arrived. That time is now computed, and need not have been heard.
A catalog write needs no deadline of its own, since it fails if its keys changed after the revision that it was based on. So a job's age is
checked after it has read that revision.

We have not measured the effect on throughput.

## Where the clock cannot know

Taking the highest reading is not enough. Each case below is a story in `ClusterClockTest`, and ends in a *gap*: calls from before it are not dated, but failed.

- **All who knew the time have restarted.** Their count begins at zero, so they would take the sleeper's. A count therefore has an origin, and
  the meeting of two counts that have both run is a gap. Starting each count at the time of day was rejected: one node with a wrong clock would make all
  others believe that they had slept.
- **The others slept first.** The node that ran on alone has a lead, which hides as much of its own later sleep. So the end of 10 s of silence is a gap.
  The price is that a node which was cut off that long fails its calls for about 2 s after its return.
- **A node sleeps before it has met anyone.**

One case is left. Two or more nodes run on together while a shard's majority sleeps, and are then all suspended before it wakes. That takes four
suspended machines. We looked for a cure again, and left it: if both sides slept equally long, every clock and frame is what it would be had nobody slept and the two merely not talked, as most pairs of nodes do not. A request that a network or proxy holds back for minutes, and then delivers on a new connection, is a new call to any design here.

## Wrong guesses

- **That a new node's first contact could simply be a gap.** `MembershipTest` and `BalancingTest` then failed calls through nodes that had just joined.
  Now there is no gap if the two sides agree on the time of day within 1 s, which a sleeper does not. A wrong wall clock can so cost 2 s of
  calls, and hides a sleep only if it is wrong by that very length.
- **That only long pauses matter.** A request that waited 9 s in a socket had 14 s more, against the 15 s that a key is kept for it. Requests
  are now dated to the last time that the sockets were known to be empty. Connections are still closed after a long pause, because a sender's kernel
  repeats what a suspended machine never acknowledged.
- **That a request is read when it arrives.** A pipelined one was dated when its turn came, so behind sixteen long polls it could outlive the key of its own retry. A connection now keeps the time at which
  its backlog began, until it has read freely for a sweep. One that never does so is closed after 5 s, as HTTP allows. Dating each byte would spare it that, but needs the socket read all the time, and no SDK pipelines.
  The simulator has no HTTP, so `PipelinedAgeTest` holds this.

## Why 100,000 seeds missed it

The simulator had pauses, in which clocks went on, and none was longer than 16 s. Its stand-in for the gateway also dropped old requests by the
simulation's true time, which no real node knows. So the model contained the assumption that it should have tested.

Now a suspension stops a process's clocks and timers, the stand-in uses the node's own clock, and one seed in twenty has a node sleep through the dedup
window with calls in it.

| Planted bug | Caught by |
|---|---|
| `suspension-goes-unnoticed` | 9 of seeds 1 to 300, mostly as `ONE_ID_PER_SEND`; and `bin/faults suspended-leader --small`, where both the send and the purge ran |
| `old-catalog-job-writes` | `SuspensionTest` |

On real processes a suspension is emulated: `SIGSTOP`, and a preloaded library that takes the time off the monotonic clocks. No real hypervisor was used.
