# A deletion that got 503 took sends of 45 s later

**Fixed** for messages. That other changes can commit late is **impossible** to prevent.

**Found by** an independent tester of [the deadlines of catalog writes](late-catalog-write.md), in two forms. The catalog's leader and a follower were paused with the write in a socket,
or both followers crashed between its append and its commit. The queue's shard took ten sends meanwhile, and all were lost. A shorter retention and `RemoveTenant` had the same fault.

**Cause.** The deadline was judged as the entry was stamped, by a clock that stands still in a pause. And an entry that is stamped in time can commit at any time.
A shard's own late entries do no such harm: newer sends come after them in the same log.

**Fix.** A second catalog write would only move the moment. So the queue is first *held*: its shards commit a version that is no sender's route, and refuse moves.
Only then does a live call write the deletion or the shorter retention. However late that commits, the queue has taken nothing since. The catalog's leader ends an abandoned hold, with a write that conflicts with it.
`RemoveTenant` suspends its tenant first, and [then holds its queues](late-removal-took-sends.md).

**What cannot be had.** A leader appends a write and loses its followers. If one had stored the entry, the two may have committed and served it since; if neither had, they may have replaced it.
The other nodes cannot tell which. They must either serve the old state, which the write then changes late, or stop. For sends we stop the one queue, and for all else we serve.

That stop is unavoidable while the catalog decides the change. It would go if the queue's first shard decided, since its log orders the change with the sends. But a wide queue's other parts would then wait for that shard instead,
and the note that makes a retry harmless could no longer be written with the change. We did not build it, so the stop is **open**.
A shorter retention could also go without a hold, if one that commits late spared the messages that were sent meanwhile. But a queue's messages would then no longer expire in order, which its floor rests on. That is riskier than the stop.
Nor may the shard end a hold by a timer. If the catalog's write then commits, it either takes the newer sends, or the shard must refuse it while every node shows a retention that is not in force. This too was only reasoned about.

**The hold starved slow deletions.** A reviewer suspected it, and simulation showed it: with syncs of 1.5 s in the catalog, or 3 s on the way to the shard, the leader ended the hold before each of four attempts could go on.
Now a queue that is held again within a minute is left for as long as a call lasts. `aDeletionThatIsTooSlowForItsFirstHoldIsMadeByARetry` failed before. If that second caller dies, the queue waits 11 s. With syncs of 2 s no attempt fits its 10 s.

`LateCatalogWriteTest` now changes a tag, which is still one write, and `DirectoryTest` kills the shard only once the deletion is written.

**Test.** `CutOffChangeTest` crashes the followers at twelve moments of a change. Its four cases failed without the fix, and two more are expected to fail. Planted as `deletion-without-hold`.

**Cost.** A deletion or shorter retention takes a commit more in the catalog, and a round more on its shards. Sends wait for those. If the change's node dies they wait 3 s, and if the catalog's majority is lost just then, until it returns.
A deletion that gets 503 because a shard is down is no longer finished unasked. A `RemoveTenant` that gets 503 can leave its tenant suspended.
