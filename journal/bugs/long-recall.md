# After `accept-loss`, receives wait as long as the undone moves take to mend

**Open.** Nothing is lost.

**Found by** [an independent test of recovery](../breaking-the-recovery.md): with 100,000 gaps, queues were closed for 92 s on starved cores.

**Cause.** A recovered shard delivers nothing until it has written down every move that the others list, and has searched its messages for stale ones. Until the lists end it cannot tell which queues they concern, so one that moved nothing waits too.

The time is the processor's. In simulated clusters:

| Gaps | Charged for each task | A bystander waited |
|--:|--:|--:|
| 100,000 | nothing | 1.3 s |
| 10 | 3 ms | 2.4 s |
| 10,000 | 3 ms | 49 s |
| 15,000 | 5 ms | 83 s |

**Not built.** A deadline would deliver stale copies. Opening each queue after its own search would save bystanders the search, but not the lists.

**Tried and undone.** The test's run took 81 s when it was timed by phase:

| Phase | Seconds |
|---|--:|
| A first leader's lists, which the next leader heard again | 18 |
| The lists | 12 |
| The search | 13 |
| The first round of repeated moves | 4 |
| Further rounds, until the 30 s for owed moves were over | 33 |

Opening the shard after the first round that leaves no search due gave 48 s, which passes the test. With 30,000 gaps it gave 83 s, since the lists and the search grow with the moves. So it fixes nothing.
It also opens queues that are still owed messages. Sparing only the others, by `ListOwed`, would save them the same 30 s at most.

Naming [topics' copies](moved-copy-was-sent-again.md) made the search read every copy's body as soon as any message had a gap. A copy's identity is now marked, and copies are read only if one of them has a gap.

**Test.** `LongRecallTest`, a known bug.
