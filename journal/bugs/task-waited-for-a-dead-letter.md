# A move task waited for a dead letter, or slept on an empty queue

**Fixed.**

**Found by** an independent tester of the core.

| How it showed | Cause | Fix |
|---|---|---|
| One dead letter waited for a shard that was down. A task from its queue to a healthy one moved 0 of 100 messages in 30 s, stayed `CANCELLING`, and barred the next. | A task waited between batches for every move out of its queue. | It waits for its own. |
| A wide queue's task stayed `RUNNING` for minutes after a purge. | A part with a small share of the rate pauses that long between messages, and did not look whether any was left. | It looks each second. |

**Tests.** `RedriveScopeTest.aDeadLetterThatWaitsForAnotherShardHoldsUpNoTask` and `aPartWithASmallShareOfTheRateDoesNotSleepOnOnceItIsEmpty` failed before.

**What that fix broke.** An independent tester read that a task could now end as `COMPLETED` while one of its messages was on its way to a dead-letter queue, and stay without it if that move was undone.
A task that is short of its count now waits for such moves at its end, and can be cancelled meanwhile. `aTaskDoesNotEndShortWhileADeadLetterMayComeBack` failed before.

**What remains.** A task still waits for its own batch. So [one source whose shard is down](dead-source-holds-up-a-task.md) holds up a FIFO queue's task, and a cancellation ends only once that batch has arrived.

**Cost.** A set of the task's moves that are under way.
