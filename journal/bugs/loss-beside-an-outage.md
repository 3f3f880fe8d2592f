# A shard that recovered beside a dead one doubled and missed moved messages

**Fixed.**

**Found by** [an independent test of recovery](../breaking-the-recovery.md), which saw 19 messages doubled. We had stated it as a limit.

**Cause.** Only the other side of a move can tell a survivor what it has missed. A recovered shard asked every shard once, and then served though one was silent. It delivered messages that had left, and counted and purged queues that lacked some.

| Option | Verdict |
|---|---|
| Hold only queues with a dead-letter rule or a task | A message can be redriven by its ID from any queue to any other, and the survivor has lost just that knowledge. |
| Refuse `accept-loss` while another shard is down | Two lost disks usually close several shards, and one must be first. |
| Hold every call until all moves have been made again | A survivor with one voter or a full disk takes no move, and only receives and purges could make room. It would need an operator's override. |
| **Hold the calls that show or purge messages until every shard has answered** | Chosen, and the only one built. A silent shard can always be made to answer, if need be by accepting its loss too. |

The 30 s for owed moves now count from the last shard's answer. Other calls wait 30 s at most, which is checked at each call. It used to be checked between rounds, and one round over 100,000 gaps had held sends for 92 s. Receives still wait for such a round: before its end they could deliver a stale copy.

**A wrong step.** The first version took a source for silent when its answer to "repeat your moves" timed out. But that refusal waits in its host's backlog, so a source that merely could not deliver looked dead, and the shard stayed closed. It is now asked a second, trivial question.

**Cost.** Availability. After an accepted loss a shard delivers nothing while any other shard is down. It takes sends. At first it [took deletes too](held-recovery-took-stale-receipts.md), and [held new queues](new-queue-waited-for-a-recovery.md).

**Tests.** `LossBesideAnOutageTest`, whose first two stories failed before. Five older tests had used a recovered shard while another was down. They now demand its refusal, or wait for the other.

## A target that cannot take its messages

With no room or no second voter for 30 s, the shard opened without the messages that were owed to it. It counted 0 of 20, and they came even after a purge.

To hold the whole shard until they come would leave no way to make room, and one queue on hold would close all its neighbours. So each source now lists the queues that it owes, by the new call `ListOwed`, which takes the trivial question's place. Only those are not counted, searched or purged. They still deliver what they have.
A purge that covers the owed messages was not built: where the source never heard of the arrival, the target cannot tell them from new ones.

**Cost.** Such a queue cannot be purged to make room, though it can be drained or deleted. Before the upgrade is finalized no source can list them, so all of the shard's older queues count as owed.

**Test.** `targetThatCannotTakeItsLostArrivalsIsNotCountedOrPurgedWithoutThem`. Its neighbour, in which the target still delivers, had waited for a count, which was the wrong one.
