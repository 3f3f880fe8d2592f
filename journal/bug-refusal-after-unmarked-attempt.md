# A refusal can follow an unmarked attempt that took effect

**Fixed in part.** With no ID no fix is possible. The rest is open.

**Found by** ourselves, in [refusals after a repeat](refusals-after-a-repeat.md). It has not been seen on real processes.

**Cause.** A proxy, or the SDK for .NET, repeats a request as attempt 1, so its refusal is given plainly.

**Fix.** A message keeps the calls of its last four changes of visibility, also past its next claim and its delete. Their repeats get 503 for a void receipt.
A delete's outcome was always exact. [A resend](bug-resend-refused.md) now looks for its original before a limit refuses it.

**What cannot be fixed.** With no ID, a repeat and a new call are the same bytes, and only the new call may be refused.

**What is open.** A repeat with an ID whose queue, right or key has gone in between. To answer 503 to every such call would hide "no such queue" from all clients, so the call's own trace must be found.

| What has gone | Is there a trace? |
|---|---|
| The key | Not one that a node may use. Without the secret it cannot tell the caller from a stranger, and a different answer would tell a stranger what was sent. |
| The queue, for a receive, delete or change | No. Their only trace is in the messages' records, which a deletion must remove. The repeat and a new call then meet the same state. |
| The queue or a right, for a send | Yes: its dedup key, for 315 s. A fix would look that up before refusing, for a deleted queue in every former part. A deletion's note names only the first part, and no settings, which the key depends on. **Not built.** |

**Tests.** `LateChangeTest.unmarkedRepeatOfAChangeThatLetAnotherWorkerInIsNotRefused` failed before. `RetriesTest.anUnmarkedRepeatOfAStoredSendIsNotToldThatThereIsNoQueue` is expected to fail.

**Cost.** Up to 23 bytes stay in the record of a message whose visibility was changed.
