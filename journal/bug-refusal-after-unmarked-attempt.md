# A refusal can follow an unmarked attempt that took effect

**Fixed in part.** With no ID no fix is possible. The rest is open.

**Found by** ourselves, in [refusals after a repeat](refusals-after-a-repeat.md). It has not been seen on real processes.

**Cause.** A proxy, or the SDK for .NET, repeats a request as attempt 1, so its refusal is given plainly.

**Fix.** A message keeps the calls of its last four changes of visibility, also past its next claim and its delete. Their repeats get 503 for a void receipt.
A delete's outcome was always exact. [A resend](bug-resend-refused.md) now looks for its original before a limit refuses it.

**What cannot be fixed.** With no ID, a repeat and a new call are the same bytes, and only the new call may be refused.

**What is open.** A repeat with an ID whose queue, right or key has gone in between. Its queue's dedup keys went with the queue, or the caller may no longer ask for them.
To answer 503 to every such call would hide "no such queue" from all clients.

**Tests.** `LateChangeTest.unmarkedRepeatOfAChangeThatLetAnotherWorkerInIsNotRefused` failed before. `RetriesTest.anUnmarkedRepeatOfAStoredSendIsNotToldThatThereIsNoQueue` is expected to fail.

**Cost.** Up to 23 bytes stay in the record of a message whose visibility was changed.
