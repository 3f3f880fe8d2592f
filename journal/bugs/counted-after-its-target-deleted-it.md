# A count had one message more than were live

**Not a bug** by the manual, as far as we can tell: it fits a moving message, which counts in its source until the move ends. We have that from reading, and did not repeat it.

**Found by** an independent tester's recorded run, once: 18 where at most 17 were live. It was a queue with dead letters, 4 s after syncs of 3.5 s on all disks had ended.

**Cause.** A dead letter stays in flight in its source until the target's answer has been committed there. With slow disks, a worker can receive and delete it in the target before that. The checker takes a message for gone in all queues once it is deleted in one.

**Why it stays.** Until that answer, the source cannot tell this from a move that never arrived, in which the message must be counted. It could ask, but then no queue could be counted while its dead-letter queue is down.
[Guarantees](../../docs/guarantees.md) now names this case.
