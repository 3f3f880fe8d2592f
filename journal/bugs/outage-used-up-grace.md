# An outage used up a removal's grace period

**Fixed.**

**Found by** a tester (a model), on 0.4.0. A tenant was removed with 60 s of grace, and two of three nodes hung for 70 s. It was destroyed as soon as they were back, before anyone could resume it.

**Cause.** `Countdown` took the monotonic time since its node had first seen the row. Its test of outages killed every node, which starts that anew.

**Fix.** It counts on `Catalog.servedMillis`, which adds up the time between the catalog's answers to this node's polls, and leaves out any silence that is longer than a parked poll.

| Option | Why not |
|---|---|
| Count while `isInTouch` | Our first guess. That says only whether the node has *ever* been in touch. |
| Begin anew at each election | Steps are an hour long, so a catalog whose lead moves more often would never destroy a tenant. |

**Test.** `GracePeriodTest.norDoesAnOutageThatEveryNodeOutlives`. Its first form passed without the fix: it paused the two nodes before they had seen the row.

**Left.** An outage of under about 7 s still counts. **Cost.** A failover can lengthen a grace period by as much.
