# A first attempt was stored after its own retry

**Fixed.**

**Found by** our own recorded runs, where 22 of 509 retried messages of doubtful senders were stored twice. We narrowed the promise then. An independent reviewer showed it again with one paused node.

**Cause.** Under a doubtful ID a first attempt that meets a stored retry may be a fork's message, so it was stored.

**Wrong guess.** That the choice lay between storing and merging. The third answer is to store nothing and say 503: a caller who has gone hears nothing, and a live fork retries and is stored.

**Fix.** An append whose number is below that of an entry with its hash is `OVERTAKEN`. So is the look-up in a wide queue's former part. A retry that is stored under a shared hash now leaves its number there too.
Appends have a new kind in the log, so that older entries apply as they did.

**Test.** `SharedKeyTest.anOvertakenAttemptIsNeitherStoredNorMergedAndItsOwnRetryIsStored` failed before. It replaces a test that demanded the duplicate. The simulator's `Repeaters` now send out of order.

**Cost.** A fork whose equal message meets another's stored retry needs one more attempt. If that one is lost on the way, its third is merged: the case of [forks](../implicit-dedup-keys.md) that no header can tell.
