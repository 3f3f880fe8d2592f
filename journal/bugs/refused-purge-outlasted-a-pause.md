# A purge that had got 503 took sends of two minutes later

**Fixed.**

**Found by** a tester (a model), on 0.4.0. A shard's leader and one follower were paused, so nobody was elected. Purges got 503, and orders that were sent 22 to 109 s after that got 200 at the wake. The purges then ran, and took up to 24 of 24. Removals, releases, receives and sends also acted late.

**Cause.** A call's deadline is in log time, which counts a pause as one election timeout, so that it uses up no lease. The call waited in the leader's socket, and its deadline held. [The same hole](purged-message-outlasted-a-pause.md) had been closed for moves alone.

**Fix.** The times that a leader reports, from which routers count their deadlines, now include its pauses and suspensions. It takes those off again just before it proposes. So a pause uses a deadline up, even of a call that was already inside the engine. To routers the times are opaque, so nothing on the wire changes, and it holds before finalizing.
Attempts from another term are now refused for every kind of call, where moves, receives and changes of visibility each had that rule.

| Option | Result |
|---|---|
| A leader that has stood still for 5 s steps down | [Built](stepping-down-after-a-pause.patch), and it passed the new test. Adding up shorter pauses broke `nodesThatAllStandStillForEverLongerElectNobody`. Counting single ones still failed the first write after a pause of all nodes, and one seed of `witnessThatWakesAfterItsReplacementAloneDiverges`, which we did not trace. |
| Every attempt carries its arrival in shared time | It needs a new wire form, and so finalizing. Not built. |
| Check only the purge | The other calls would still act long after their 503. |

**Test.** `PausedLeaderTest`, whose four cases failed before.

**Left.** A machine that was *suspended* learns so only from a later frame. A call that it reads before any such frame still acts, but ahead of every send that began after the wake.

**Cost.** A call that has waited out a pause of over 14 s is refused and asked again. Each deadline takes two more loads.
