# The status of a thousand nodes

**Decision.** The node that is asked surveys 32 others, and those survey the rest (`Census`). It needs no leader, and no new order.

## The problem

On [1,000 small nodes](a-thousand-nodes.md) `tideq status` took 30 s, and called 900 running nodes down. There were two causes, of which we had guessed one.

1. The asker dialled every node at once, and gave each 1.5 s. A link costs it two TLS handshakes, since the peer calls back. This is inferred: 45 real nodes on three cores did not show it.
2. Judging the answers was quadratic, and worst when many nodes seemed down. We found that by starting only 12 nodes of a cluster of 999 with 4,000 shards, which is a cheap way to see what grows with the size.

## Options for the survey

| Option | Why, or why not |
|---|---|
| Ask the catalog's leader, whose links stand | It needs a second way for when there is no leader. A new leader has only a third of its links. The console asks every 2 s, and that node is the fullest. Not built. |
| Dial from the asker, a few at a time | Still 2,000 handshakes on one loop, and a silent zone holds each place for 1.5 s. Not built. |
| Wait longer | Handshakes that overlap all end late together, and a greeting has only 3 s. Not built. |
| **Two levels** | No node opens over about 60 links, nor over 16 at once. `RELAY_REPORT` was there for cut links, so the last release can relay. |

Each relay has the same share every time, so later calls find their links open. Where the sample shows many silent nodes, each relay asks more at once, as those cost no handshake. So an asker that is cut off still answers.
A node whose time ran out is asked a second time, through another relay. One that refused its link is not, so killed nodes cost no wait. A survey of up to eight nodes is as it was.

`nodes can-stop`, `upgrade finalize` and `encryption` use the same survey. `key revoke` called every node itself, and past 32 nodes now calls only those that a census has not seen with the change.

## Measured

`CensusTest` has 120 simulated nodes, and charges the dialler 50 ms a link. Six of its seven tests failed before.

With 45 real nodes on three cores, TLS, and every other one on `641eee0c`, both builds answered rightly. One run each, of the whole command, which asks twice in a mixed cluster:

| | Last release | Now |
|---|--:|--:|
| All up, first call to that node | 5.3 and 5.3 s | 7.4 and 5.0 s |
| 16 paused, and the catalog without a leader | 4.7 s | **12.1 s** |

So silent nodes make it slower: each call waits for them twice, and in two levels.

With 12 of 999 nodes up, at 768 MB, the asked node's samples for one call:

| | Before | After |
|---|--:|--:|
| Whether a node that is down has lost a vote: each shard, for each node | 8.2 s | Once for all |
| Old work: each node, for each shard | 0.95 s | By a map |
| Whether a shard fits nowhere: each node, for each shard | 0.57 s | 0.04 s |
| **All that it held its loop for** | **10.5 s** | **0.28 s** |

A catalog leader that was asked would have been deposed by that.

## Three smaller changes, of which none was timed by itself

- A lost link was told to all 4,000 routes. The router now files routes by their first hop.
- Each of its 40 listeners then searched the list of listeners for itself: 6% of the catalog leader's samples, with 987 peers refusing it.
- Each poll read the rows that it brought from the pages, so a change was read and decoded 333 times a replica. The last 512 KB of entries are now kept decoded.

## Left

- **Sends of 16 s after a zone's return.** We suspect the same storm of handshakes, as a gateway dials 333 leaders at once. The transport does not limit them.
- The placement controller, `shard add` and `accept-loss catalog` still call every node themselves. The commands refuse if one is late. The controller acts only on a node that has been silent for minutes.
- An idle node of those 12 took 3.5% of a core under a profiler, with no queues. Nothing in its profile grew with the cluster's size.
