# A redrive that came back ended its message's delay

**Fixed.** For delays over 15 minutes, once the upgrade is finalized.

**Found by** an independent test of redrives by ID, on real processes.

**How it showed.** Delayed messages were redriven by their IDs while the destination was being deleted. They stayed in their queue, and were delivered at once, up to a day early.

**Cause.** A move that comes back leaves a lease that has lapsed, and the view showed every such message. A long delay was ended twice over: a sleeper is woken as its move begins, which also began its retention.

| Option | Verdict |
|---|---|
| Give it a lease for the rest of its delay | It would count as in flight, could not be removed by its ID, and would hold up a move task. Not built. |
| Wake a sleeper only once it has arrived | No exact count is given while a taken sleeper sleeps, so a dead target would stop its source. Not built. |
| Let it go with the deleted queue | A legal order of the two calls, but it loses the message. Not built. |
| **Have the view take the delay from the tag again** | Chosen. |

**Fix.** When the lease of a message that came back unreceived lapses, the view keeps it as delayed until its tag's time. From version 8 an early waking leaves that time in the tag.
Without that, a message whose delay is longer than its retention would have expired unseen. So an unfinalized cluster still delivers such a sleeper early, which loses nothing.

**Cost.** One more kind of entry. The rest of such a long delay runs in log time, so outages lengthen it. A lease that lapses in a queue with delays reads its record once more.

**Tests.** `RemovalTest.aDelayedMessageWhoseRedriveComesBackWaitsOn` and `aSleeperWhoseRedriveComesBackIsRetainedFromTheEndOfItsDelay`. Both failed before.
