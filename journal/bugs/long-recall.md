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

Naming [topics' copies](moved-copy-was-sent-again.md) made the search read every copy's body as soon as any message had a gap. A copy's identity is now marked, and copies are read only if one of them has a gap.

**Test.** `LongRecallTest`, a known bug.
