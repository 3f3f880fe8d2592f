# When one part is slow

**Decision.** One slow node, loop or shard may take only a bounded part of what others need: TLS handshakes run off the loops, and calls for a silent shard or catalog get a fixed share of memory. [Credit](credit.md) and [the staged turn](staging-the-turn.md) have since changed how calls wait.

## The problem

Three failures of availability were open, and their logs were gone: [two on busy machines](separate-machines.md#checking-availability-on-busy-machines)
and [one under a fill](packets-between-nodes.md#bugs). In each, trouble in one node, loop or shard reached calls that did not depend on it.

| Failure | Reproduced | Cause |
|---|---|---|
| A resumed node is of no use for 13 s | Yes | Its clients' TLS handshakes |
| Nine instant 503s from a healthy node | No | Not known. Two other ways to get a 503 on a healthy node were found and closed. |
| Calls stuck for a minute, and a growing heap | Only its parts, in tests | Probably a turn that never ended |

## A node that has just resumed

We put each node in a network namespace of its own, with TLS, and ran `faults record --rate 400`. Node 2 was paused for 16 s, and 7 s later
node 3's packets to its peers were dropped for 15 s. `bin/faults` could not have shown this, as its clusters speak plain text.

We had suspected stale frames, resends and the order of catching up. But the peers' sockets were drained in about 3 s, and the log writer was idle.
**The node had 10,000 new connections.** It closes all connections after a pause, and a client dials one more for each call that is kept waiting. In 10 s after
resuming, 254 of its loops' 600 samples were in the handshake itself, and more in opening and closing. A turn takes all waiting input, so each append and heartbeat
waited behind all of that.

Netty can hand a handshake's arithmetic to an executor, and now does, with a thread for every two loops.

| Node 2 has | Build | Calls over 2 s through nodes 1 and 2: whole cut | From 5 s into it | Worst second's median then, ms | Node 2 in the log, after resuming |
|---|---|--:|--:|--:|---|
| One core, under a profiler | Before | 9,204 | 3,646 | 1,446 | Not seen to answer for 11 s |
| | After | 1,362 | 7 | 172 | Answers after 2.6 s |
| One core | Before | 571 | 1 | 50 | Answers, and is silent again after 4 s |
| | After | 302 | 0 | 19 | Answers after 0.9 s |
| One core, shared with a busy process | Before | 1,353 | 2 | 44 | Answers, and is silent again after 4 s |
| | After | 1,828 | 30 | 667 | Answers after 2.6 s |

Each row is one run of 36,000 to 40,000 calls in the cut. "Before" is `d31f2aa`. "After" also has the changes below, in the first pair in a draft, and in the others [faster catching up](catching-up-under-load.md) too. The machine had a load average of 30 to 80 from other work, which
differed from run to run: **the last pair came out the wrong way round.** What held in all three is that the node, once it answered, stayed.
No run broke a promise under `--isolated`, before or after.

The work is moved, not saved. Accepting, closing and the first request of each connection still fall on the loops, and the compiler took a quarter
of the core throughout. A client of a starved node can wait longer for its handshake than before.

Not built:

- **Fewer accepts a turn.** That would slow the case that they were raised for, when a dead node's clients all come to the others.
- **Keeping leads away from a node that lags in time.** We thought that steering handed shards back too soon. The profile had almost no leader's work before the cut.

## Calls that wait for a dead shard

The router let one shard take half of what was free of its budget. But the gateway's budget is half the size and counts a body twice, uncompressed, so it always filled first. It knows
nothing of shards. With two of five nodes of 1 GB killed, and 400 clients sending 100 KB to the dead shards, 389 of 421 sends to healthy shards got an instant 503.

Now the gateway tells the router what each call pins. The calls of shards that have answered nothing for half a second share half of the gateway's budget.
The same test refused 0 of 388, and 0 of 44 and of 124 with a slower client. In one of those, 13 calls to dead shards still met a full gateway, which we did not trace.

- **A limit for every shard, healthy or not,** is simpler. It would halve the long polls that one busy queue can have, and refuse the largest message on a small node.
- **Refusing all calls to a stalled shard** would end the holding of calls through a failover, which SDKs need.

Left open: the first half second.

**This is probably not what refused the nine.** Their bodies were small, 22,469 calls could hardly fill 256 MB, and that refusal was never logged, while theirs was.
One run of four nodes with the same faults had no instant 503. It did show another bug. A client's retry of a receive ends its first attempt, but a slow gateway's own
repeat of that first attempt looked like a retry too, and ended the real one, with a 503 from a healthy node. `ShardHost` now lets the client's win. That does not fit the nine either, as a
history dates a retry from its first attempt.

Their time, 11 s into the cut, is when calls held by node 3 gave up and their jobs went on, among them the one that widens and deletes a queue. One path there refuses after only
a catalog barrier: a shard rejects a queue's latest change. We found no way to reach it, and it now logs a warning. Every 503 is logged with its reason.

## Calls that wait for the catalog

These had no limit either: unknown keys and queues, management calls, and calls under a stale route. Reading found one more. Calls to a queue whose change
is pending on a dead shard wait outside the router, which so knew nothing of their memory. A `Job` now carries what its caller pins, and waits in a `Lobby` with the dead shards' rule
and an eighth of the gateway's budget. `SilentCatalogTest` has each kind. It was not run on real processes.

- **A limit that always holds** is simpler. But every call to a busy queue waits for a moment when that queue is changed, and would be refused.
- **Ending waits after half a second** frees nothing, if clients retry at once. So a stall lasts until there is an answer, or until nobody waits.
- **Counting in the gateway** would have spared a parameter. It cannot tell a wait for the catalog from one for a shard, and does not see a stale route's.

A known key and queue cost what they did. An operator's calls with a known key are not limited.

## A restarted node with TLS

On separate machines, calls made in the 5 s after a node reopened its port had hung for 11 to 15 s. Those logs were gone, and 20 further restarts there did not show it.
On one machine we ran `faults record` on three nodes, killed one, and started it again on one core. At `--rate 400` its slowest call took 3.2 s. At 600, with
three busy processes on that core, the hang appeared, in the same first seconds.

Our first guess was the line for the handshake threads. We put begun handshakes first and closed those that waited 4 s. It changed nothing (662 calls over 10 s):
a handshake passes those threads only once, and few waited so long. Timestamps then showed **turns of 1.5 to 2.9 s**. A new connection waited 1 to 2 s for its
hello to be read, 1 to 2 s for a thread and 2 s more to finish. Only then did its call begin, and take 2 to 5 s. The client dialled again for each call that was kept waiting.

`Newcomers` now leaves connections unread, and begins 64 a turn while the threads keep up. After 4 s it closes one.

| Build | Calls over 10 s | Slowest, s | The machine's load average |
|---|--:|--:|--:|
| Before | 245 | 15.0, timed out | 10 |
| Before | 4,570 | 15.0, timed out | 13 |
| Before, with the timestamps | 2,962 | 13.9 | 30 |
| With `Newcomers` | 1 | 10.3 | 68 |
| With `Newcomers` | 88 | 11.0 | 11 |

Each row is one run, and counts the calls other than receives that were sent to that node. **A call whose connection is closed before its handshake is never sent, and is not in a history,**
so the fix's rows leave out those that it turned away. The node is no faster, and its first calls still take 6 to 9 s, a few over 10. We cannot show that the separate machines' hang had this cause.

- **A limit on handshakes under way** would let a few silent connections keep everyone out.
- **Closing the excess at once** would refuse a crowd that a healthy node takes in a second.

## A call that is put off

A call that found its link congested tried again at each tick, while new calls took the gaps between ticks. `SlowShardTest` shows one overtaken. Now each loop has a line for each link,
for all its shards, and a new call first moves that line on. Replication and other loops can still fill a link ahead of it.
Since then these lines have become the lines for [credit](credit.md).

## Leads on a replica that is behind

A shard [had stalled for 18 s](separate-machines.md#third-round) while one of its nodes took snapshots. The state's leader serves, and cannot while its own stream replica
is behind. `LaggingReplicaTest` withholds one group's entries from a replica, and shows two faults of `Steering`. Whether either was that stall is not known.

| Found | Stall | Now |
|---|---|---|
| Each lead is won by a node that is behind in the other group. Each was offered only to the other's leader, though the third replica could have taken both. | Until one catches up | The state's lead goes to the third, if the stream's leader is unfit or has not taken it. |
| Both leads were handed to the preferred node at once, if it lacked 1,000 entries at most. The state's could arrive alone. | 3 s, again after each trial | The state's lead follows once the stream's has arrived. |

An election can still give the state's lead to such a replica, for 3 s. Yielding sooner could swap the two leads for ever where a hand-over is slow, and was not tried.

The change made `BalancingTest.tradesFollowAGrowthWithoutARest` fail, by 0.1 s. Its limit of 30 s was exactly five rounds of trades, and with the old steering 8 of 16 seeds
missed it; with the new, 2. It now allows 7 s for the first round and 25 s for the other four. It still fails if trades rest after a growth.

## A loop that is fed faster than it works

We followed a message from a peer's socket to its shard.

| Found | Now |
|---|---|
| A link is read by the loop of the sender's number, which queues messages for their shards' loops without limit. TCP holds the sender back only if the reader is slow. | `Intake` stops reading once two windows of 1 MB wait. It costs an addition a frame, and a task for each loop and window. Dropping the excess was the other choice, but resends would have replaced it. |
| Netty runs tasks until there are none. While others keep feeding it, a loop never ends its turn: it sends nothing, reads no socket and runs no timer, and what it would send piles up. The pooled links that it owns go silent. | After 10 ms, a turn only finishes the tasks that are waiting. A plain time limit would have let input, which has none, starve them. |
| Every call that took over 1 s was sent again, with its payload, and again after 2 and 4 s. A slow shard got up to four times its load, and appended each copy. | `Losses`: a call is repeated when a later one's answer has overtaken it, as in TCP's RACK, or as one trial in a silence. |

Together they would explain a minute's stall for some peers, a growing heap, and an end when the load stopped. `SlowLoopTest` and `SlowShardTest` fail without each fix.
Hand-overs within a node have no limit of their own: a loop now empties its queue every turn, and the router's budget bounds the calls.

The first form of `Losses` made a trial every tick. In a large cluster a route holds only a few calls, so that still repeated them all. Repeating only after a link is lost would not do, since a full link
drops batches without closing. The price of the rule is that a lost call to a slow shard waits for one more of its answers.

**The stall itself was not reproduced.** Six nodes ran 100,000 messages at once in batches, and one loop got a tenth of a core. Neither build stuck: 96,413 messages a second before, and 113,795 after,
in one run each. Both heaps grew by 3 MB a second. The later build answered 3 calls with 503 while it was cold and calls took 9 s, and the earlier one none.

## The main job's CPU

`benchmarks/headline.sh --queues 6000 --warmup 25s --duration 12s` ran on 10 shared cores, in the order ABBA. The noise is larger than any cost.

| µs a message | Before (`6d4898a`) | With these changes |
|---|--:|--:|
| `--window 2048` | 385; 333 | 368; 275 |
| `--rate 8000` | 512; 573 | 557; 502 |

## Can a long poll sleep while a message waits?

A checker's rule against empty receives [had tripped 16 times](widening-the-recorded-workload.md). We read every way in which a message becomes available, and found none that leaves a poll asleep.
Appends, writes and floors stir the queue's waiting room, and so does the end of every reservation, however its claim went. Lapses and delays set an alarm, which each stir sets again. A poll tries
once more after its last barrier, with nothing between that try and its wait.

So a receive is empty beside a waiting message only if another holds that message reserved at the moment when the first one's wait is over. That is the documented edge. Nothing was changed,
and the 16 cases are still not traced.

## A cut-off node that stayed ready

A node once stayed ready for good, on the reasoning that taking it from a load balancer mends no shard. That forgot the node that is itself cut off: on separate machines
one answered 200 for 20 s while every call to it waited 10 s for a 503. It now turns unready when none of its groups has had a leader for 3 s. Requiring a leader in *every* group
was only reasoned about: one dead shard would take its last node out too. The price is that a cluster with no majority anywhere has no ready node. The CLI then uses any that answers.
