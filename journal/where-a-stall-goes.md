# Where a stall goes

**Decision.** A listener accepts all waiting connections, and the JIT's trap limits were 1, and are [now 0](kills-and-returns.md). The figures here have been replaced by [Timing faults](timing-faults.md), and the timeouts by [Noticing a failed leader](noticing-a-failed-leader.md).

A kill at 60,000 messages a second should stall nothing for over 0.5 s. An election takes 6 ms in the simulator, yet the stall was 3.1 s.
All runs had three nodes and the generator on 20 cores, beside builds that shared the host and the disk. A scratch build printed the
generator's line every 100 ms, and the JVM logged its deoptimisations.

## A kill, in order
| After | What happens |
|---|---|
| 0.10 s | The sockets close. Presumably the kernel frees the process's memory first; nothing can be heard sooner. |
| 0.15 s | All 23 elections are over. The router's pacing played no part: no call was sent again on a timer. |
| Up to 0.8 s | Each survivor deoptimises about 100 times, from Netty's socket errors to the replay of a receive, and runs at half speed. |
| Up to 1.2 s | 2,200 clients wait to be accepted. |
| For ever | With 4 loops each, two nodes complete 45,000 to 52,000 a second. With the 7 of a 32-core machine they reach 90,000. |

## Accepting
The slowest calls were all on new connections, and their delay grew steadily. The first guess was Netty's limit of 16 accepts a turn, and
raising it did little. Over epoll, Netty also guesses from each read whether more is waiting, and for a listener always guesses no.
`AcceptorTest` showed one connection a turn.

## The compiler
| Trap limits (`PerMethodTrapLimit`, `PerBytecodeTrapLimit`) | Longest stall, s | Server cores before the fault |
|---|---|---|
| The JVM's own | 0.46, 0.67, 0.79, 0.81 | 12.2, 12.6 |
| **1: code stops betting on a kind of surprise once it has met one** | 0.40, 0.53, 0.55 | 12.4, 12.8 |
| 0: it never bets | 0.35 | 12.9, 13.1 |

0 costs about 5% of the CPU, which is the figure that matters most, so 1 was chosen. Its own cost is within the noise at a fixed rate, and
[about 3%](the-cost-of-a-request.md#the-savings-did-not-show-in-the-total) at saturation. Profiles recorded in a training run with a kill in it might give the best of both. That was only reasoned
about: it needs a loaded cluster at build time.

## A silent leader
The timeout has since been [halved, and made to follow the machine](noticing-a-failed-leader.md).

Each follower waited a random 600 to 1,000 ms, and a stall is set by the slowest of 22 groups. Randomness is there to avoid split votes, and
the fixed order that a closed link already used does that too. The worst of 1,000 simulated elections fell from 988 to 704 ms, and the
shortest silence that starts one is still 600 ms. The turns are 125 ms apart, since nodes tick up to 100 ms apart and the earlier would otherwise take every lead.

## Bystanders of a catch-up
Catch-up is now [background work](background-work.md). These were the earlier attempts.

At 36,000 a second with 4 loops a node, a queue on a healthy shard has a p99 of mostly 5 to 30 ms. When the paused node woke:

| Attempt | Its worst p99 over 100 ms | For how long above 100 ms |
|---|---|---|
| As it is | 351 ms | 0.7 s |
| Lagging followers paced to 1.5 times the live rate, plus 16 MB/s a loop | 458, 412, 349 ms | 1.4, 1.6, 1.0 s |
| Paced, trap limits 1 | 489 ms | 0.7 s |
| Paced, trap limits 0 | 320 ms | 0.5 s |

The pacing was dropped. The disk was the next suspect, as it served 600 MB/s of reads, but its writes still took only 0.3 ms. A wall-clock profile
showed the survivors' loops nearly always busy, mostly with ordinary calls, and about a third of the time in `send`. Two nodes doing the work of three have
little to spare, so any extra work queues. Not tried: feeding a follower only while the loop has time over, or from a thread of its own.

`c984784` has [read-ahead for a lagging follower](catching-up-under-load.md) and [back pressure between loops](one-slow-part.md). On 32 cores at 40,000 a second, the node
caught up within 2 s. The bystander's p99 was 16 to 66 ms a second before the pause, 185 and 129 ms in the two seconds of the failover, and 228 and 438 ms in the
two after the node woke. So the harm is still there. In three runs at 60,000 on slow hosts, the two nodes that take clients were overloaded before the
pause (up to 324 ms), and the worst second reached 397, 672 and 741 ms.

On `dac365c` at 40,000 a second, on a host where the peak was 58,000 to 68,000, the worst second was 627 ms in a pause and 527 in a cut, and the node caught up in 2 s.
That is the limit of this machine: at 60% of the peak two nodes have about a tenth to spare, so the failover's backlog keeps their loops full for seconds, and every
call shares their queues. Seven kills stalled for 0.41 to 0.99 s there; in the worst, a second's p99 was 0.4 s before the kill. On a faster day `20b68b2` had given 0.34, 0.39 and 1.05 s.

## A restarted node
It now [warms up](warming-up.md). Before that:

It listened as soon as its storage was open, and then left calls unanswered for 3.7 s while it loaded and caught up. Now the port
opens after that rush. Waiting for readiness outright would hide the metrics and status of a node that has no quorum or is being rebuilt, so
the wait ends after a second without leaders, or after 10 s.

| At 60,000 a second | Longest stall, s |
|---|---|
| Before, with 4 loops and a growing backlog | Over 5 |
| The port opens late, trap limits 0 | 1.77 |
| And leads return one shard at a time, over 8 s | 0.99; then 1.43, 1.50 and 2.68 with 8 loops and a `status` command started every second |

What is left is a cold JVM that compiles on the cores that the other nodes need. Nodes with cores of their own were not measured.

## A fault of the script
Three cuts at 60,000 a second each showed a stall of 7.1 to 7.3 s. The script dropped packets by the victim's ports alone, and client
connections can share a source port with its links. At 5,000 a second the old rule gave 6.7 s in one run and refused two clients in
the other. Matching both ports gave 0.8 s three times. Three more runs with the new rule, at 20,000 a second on 12
cores that other work had overloaded, stalled for 1.8, 4.0 and 10.3 s, with 503s. The last was 5 s behind before the cut. On a quiet machine, a cut at 60,000 then stalled for 0.84 s.
