# Of two purges at once, only one's share came back

**Open.**

**Found by** a review of [the order of purges](../ordering-purges.md#left). `--before-purge` gives only what the later purge took, and exits with 0.

**Cause.** `Purge.ranBeside` joins purges only if neighbouring cuts list them, and if their ranges overlap or each was first in some part. Otherwise their notes look like those of two in a row.

**Fix.** The plain case is fixed. Nothing has been tried for these two.

**Test.** `QueueSearchTest.twoPurgesAtOnceComeBackTogetherThoughOneIsHeldUp`, for the purge that is held up, marked `@KnownBug`.
