# Noticing a failed leader

**Today.** Followers judge their leader, on a clock that stops while they are overdue themselves. The timeout is 300 ms, and grows to 1,200 ms with the
gaps lately seen. A leader admits in its heartbeats that it is unanswered or stuck, and never resigns for that. [Consensus](../docs/internals/consensus.md#elections) has the rules.

## The problem

A silent node should stall no call for over 600 ms, and the timeout alone was 600 ms. By the code, a leader that could send but not hear took 1.6 s: a second to step
down, and then the timeout. One whose heartbeats left but whose entries did not was never replaced.

## Options

| Option | Verdict |
|---|---|
| A fixed 300 ms | Reasoned about only. The fixed 600 ms of 0.1.0 already gave 50 elections under the overload below. |
| A timeout for each group | Reasoned about only. An idle state group was last heard up to 100 ms before its busy stream, so it would win first, and forward sends to the dead stream leader. |
| **A timeout for each loop and peer, from recent gaps** | Chosen. It costs one reading of the clock for each message from a leader. |
| The leader resigns when it is unanswered or stuck | Reasoned about only. It cannot tell its own fault from that of both followers, which is the usual one on an overloaded machine. |
| **The leader says so, and followers decide** | Chosen. A follower knows whether it was stalled or its disk is behind, and a pre-vote needs two of them. Raft's rules are untouched: only the moment of a pre-vote changes. |

## Figures

Three nodes and the generator on one 8-core machine, at 12,000 messages a second. The peak was about 22,000 on the first machine. The second was slower: its median send took 13 ms against 4.

| Fault | Slowest call, ms: first machine | Second machine |
|---|---|---|
| Kill | 134 | |
| Pause | 391, 436 | 433, 436, 452, 456, 519 |
| It can hear but not send | 320, 372 | |
| It can send but not hear | 408, 456, 527 | 397, 538, and 2,361 |

In the last run the victim went on serving calls for 2 s. The script drops only the connections that exist when it starts, so a link that was dialled anew presumably escaped. That was not proved.

With 48 busy loops beside a saturated cluster for 35 s, followers found fault with a leader 54 times, and there was no election: the other follower never agreed. 0.1.0 had 50 elections in the same run. Each is one run.

## What went wrong

- **A deaf leader does not stay heard.** In the simulator it was replaced in 350 ms, and on real sockets calls stalled for 602 and 689 ms. TCP gets no acknowledgements either, so its heartbeats presumably
  stop before the third, which was to confirm the trouble, and the wait for silence then began from nothing. The first admission now starts the clock. The simulated network has no such coupling.
- **The stuck leader won again.** A voter with a longer log stands at once, which saves its turn of 125 ms. A deposed leader has the longest log, and took its lead back within a millisecond. It now waits a heartbeat for a candidate that has passed its pre-vote.
- **"Entries still arrive, so the leader is fine."** A leader with a stalled disk and one link cut feeds one follower and commits nothing. Only a follower's own slow disk excuses the leader now.
- **Stuck and slow at once,** a leader admitted now one trouble and now the other, and each change restarted the wait.
- **A dead leader's last append called the election off.** It came after the reset of another link. The worst of 1,000 simulated kills under traffic fell from 116 to 5 ms. The earlier table had timed an idle group, where it cannot happen.

Four of those five were found by [the bound on stalls](bounding-stalls.md) or by timing the simulator, and none breaks a promise.

## Overloaded followers

In a collapse of three one-core nodes, followers found 36 times that a leader got nowhere. In the stalls that we read, its loop was 2 to 47 ms late, and theirs 40 to 380.
Heartbeats have their own link and came at once, while entries waited in the followers' sockets. A follower excused its leader for its own pause or disk, but not for that backlog.

| Option | Verdict |
|---|---|
| Excuse every leader while the follower is busy | Reasoned about only. Loops are busy at an ordinary peak, and a stuck leader would stay for as long. |
| Scale by the longest recent gap, as silence does | Reasoned about only. One collection would then slow a real failover by seconds. |
| **Add 64 times the lower quartile of its own lateness** | Chosen. That is nothing on a calm node, and 3 s at 50 ms. The factor is fitted to that one run. |

`overloadedFollowersDoNotBlameTheLeaderUntilTheyAreCalm` failed for five seeds before. The collapse itself was not run again. On nine nodes, twice the ceiling and a zone's cut had accused no healthy leader even before this.

## The protocol's own waits

These are simulated times for one group after 15 s of calm, with a proposal every 5 ms (`Trio` in the tests, seeds 0 to 999, 0.1 to 0.4 ms a hop, 0.03 to 0.3 ms a disk step). They were taken before 0.4.0's final build, and show no real machine's waits.

| The leader is | Time to the next commit: median | Worst of 1,000 |
|---|--:|--:|
| Asked to transfer | 3 ms | 4 ms |
| Killed | 5 ms | 5 ms |
| Silent | 300 ms | 304 ms |
| Heard, but hears nobody | 353 ms | 499 ms |
| Heard, but its entries do not leave | 904 ms | 955 ms |
