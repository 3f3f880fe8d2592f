# A refusal can follow an unmarked attempt that took effect

**Fixed** for visibility changes, and for a send with an invocation ID whose queue or grant has gone. The last cases came with [the rework](../a-retry-undoes-nothing.md), which overtook the tables below for wide queues, doubtful IDs and lost rights.
A send with a dedup ID was at first left out, as a new call with that ID finds the same key. But 503 is true of both, so its owner gets that too: `RefusedRepeatTest.norIsOneWithADedupIdThoughOnlyItsOwnerLearnsOfThat`. Another account would learn from it what the owner has sent.
With no ID, a partner's dedup ID or a lost key, and for other calls to a deleted queue, it is one of the [limits](../../docs/guarantees.md#retries): a repeat and a new call meet the same state.

**Found by** ourselves, in [refusals after a repeat](../refusals-after-a-repeat.md). We later showed it for a send on real processes.

**Cause.** A proxy, or the SDK for .NET, repeats a request as attempt 1, so its refusal is given plainly.

**Fix.** A message keeps the calls of its last four changes of visibility, also past its next claim and its delete. Their repeats get 503 for a void receipt.
A delete's outcome was always exact. [A resend](resend-refused.md) now looks for its original before a limit refuses it.
Before a send is told that there is no queue, the name's last queue is asked for its key. That is a write which no tenant is charged for, and a producer may send on for minutes. So only 8 ask at a time on a loop, for a second at most, and the rest get the plain refusal.

**What cannot be fixed.** With no ID, a repeat and a new call are the same bytes, and only the new call may be refused.

**What 0.2.0 left open.** A repeat with an ID whose queue, right or key has gone in between. To answer 503 to every such call would hide "no such queue" from all clients, so the call's own trace must be found.

| What has gone | Is there a trace? |
|---|---|
| The key | Not one that a node may use. Without the secret it cannot tell the caller from a stranger, and a different answer would tell a stranger what was sent. |
| The queue, for a receive, delete or change | No. Their only trace is in the messages' records, which a deletion must remove. The repeat and a new call then meet the same state. |
| The queue, for a send with a dedup ID or a doubtful ID | No. A new call with that dedup ID, or a fork's, finds the same key. |
| A wide queue, for a send | Yes, but a deletion's note names only the first part. See below. |
| A right, for a send | Yes. But any stranger could then make the owner's shard write, and tell from the time that the queue exists. |

**Tried for a wide queue.** We put all parts into the note, and asked those that the send's keys pick. `SendToDeletedQueueTest.aWideQueueTellsOfTheSendsInAllItsParts` passed.
But a full row of deleted names grew from 4.5 KB to 13 KB at 8 parts and 77 KB at 64. A row is written whole for any tenant's change that falls into it, and 1,024 of them are kept with no budget.
That is too much to turn a true "no such queue" into a 503. We took it out, until the number of such notes was bounded.

**Tests.** `LateChangeTest.unmarkedRepeatOfAChangeThatLetAnotherWorkerInIsNotRefused` and `RefusedRepeatTest.anUnmarkedRepeatOfAStoredSendIsNotToldThatThereIsNoQueue` failed before. `SendToDeletedQueueTest` has the shard's side.

**Cost.** Up to 23 bytes stay in the record of a message whose visibility was changed. For 315 s after a deletion, a send's refusal can take one more commit.
