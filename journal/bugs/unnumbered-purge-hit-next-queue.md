# An unnumbered repeat of a purge emptied the name's next queue

**Fixed.**

**Found by** an independent tester of the clients, with the headers of the SDK for .NET: 20 of 20 acknowledged sends were lost.

**Cause.** A purge was kept from a new queue if it was marked as a retry, or signed before the deletion. That SDK can repeat a call as attempt 1, signed anew.

**What we dropped.** To refuse every such purge for 315 s after a deletion would break "create again, send, purge" for three SDKs.

**Fix.** A deletion's note names the queue's first part, whose marks outlive the queue. A purge that may be such a repeat first looks for its key there.

**Tests.** `RetriedPurgeTest.anUnnumberedRepeatOfAPurgeSparesTheNextQueueAndANewPurgeDoesNot` fails if the gateway does not ask. `LatePurgeTest` has the look-up itself.

**Cost.** For 315 s after a deletion, those SDKs' purges of that name take one more commit, and need the deleted queue's shard. Since then [every purge asks](purge-lock-out-by-wall-clocks.md).
