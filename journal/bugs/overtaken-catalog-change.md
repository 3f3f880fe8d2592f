# A late first attempt brought back a deleted queue, or a withdrawn grant

**Fixed.**

**Found by** independent testers of retries. A `CreateQueue` waited in a paused node while its retry was answered and the queue deleted. An `AddPermission` under a doubtful ID did the same past a `RemovePermission`.

**Cause.** [We had decided](../late-retries.md) that a call which destroys nothing need not be noted, and that a change in doubt is made again. Both assumed that attempts arrive in order.

**Fix.** Every change of a queue, tenant or key, and every drain, goes through `Attempt`. It is noted in the same write, and an answer that changes nothing, a refusal too, waits for a note.
An attempt that may have been overtaken by a noted one does nothing and gets 503, so a live caller tries again. Creations have rows of their own, so that they push out no deletion.

The simulator then failed 2 seeds of 300 for an older fault: a note expired by its client's clock, so the next note in its row could drop it at once. It now expires by the clock of the node that wrote it.

**What no node can tell.** With no ID, an old attempt and a new call of the same content differ only in their signed second. Two that were signed in one second are both made.

**Test.** `OvertakenChangeTest`, with unique, doubtful and no IDs. All its cases failed with the notes taken out. Planted as `creation-unnoted`.

**Cost.** A `CreateQueue` takes a barrier more, and one for a queue that exists takes a write. The notes take about 1 MB more on each node.
A client with no ID whose clock is behind another's gets 503, for as long as it is behind and 60 s at most, if it makes the very change that the other has just made.
