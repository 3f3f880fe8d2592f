# A repeated delete by ID got 404

**Fixed.**

**Found by** an independent test of calls by ID, across restarts of the whole cluster.

**Cause.** The stream forgets an epoch's serial numbers once its messages are released. Their records last five minutes more, but the repeat could no longer name its own, and "cannot find" became "never happened".

**Fix.** For a serial number that the stream does not know, `LookUps.findRemoval` searches the records from before the oldest known epoch for the call's stamp. It reads 4,096 in a turn, until the call's deadline. At first it gave up after one turn, and an independent test got 503 on a busy queue.

**Rejected.** Keeping epochs for longer. That changes what a replica makes of an entry, and the stream cannot see when the state store retires a record.

**Cost.** Those reads, for such a call alone.

**Test.** `RepeatedRemovalTest` failed before.
