# `--before-purge` gave an earlier purge, or part of one

**Fixed.** Before finalizing, some wide queues are refused instead.

**Found by** testers (models), on real processes of 0.4.0, and the last by a review. Each time the command exited with 0.

| What it gave | When | Cause |
|---|---|---|
| An earlier purge | One list of purges was missing. `verify` named nothing. | Nothing said that a cut had a list. |
| An earlier purge | The last one's cuts had expired, and an older chain lay beside them. | The search went on across the stretch between two chains. |
| An earlier purge | The node that was asked had a clock a minute behind. | It waited for a cut later than its own clock. |
| 89 of a wide queue's 200 messages | A part's shard was down for 65 s, or its leader's clock was 70 s off. | Parts were matched by their clocks, and one with no match passed for empty. |
| An earlier purge | Its leader's clock had been ahead. | The last was the one with the latest time. |
| 47 of a wide queue's 200 messages | Two clients purged it at once, as in 9 of 30 tries. | Each purge was first in some parts, and only one was restored. |
| Part of an earlier purge | Two purges had no ID, and a part was empty in the second. | Such purges shared one mark. |

**Fix.** [Purges have numbers, lists are linked, and clocks order nothing.](../ordering-purges.md) A search that would reach across a missing list or into another chain is refused, and names the time that takes what it has found. `verify` reads every list. `--at` no longer gives an older chain's cut for a time whose own have expired.

**Test.** `QueueSearchTest`, `PurgeHoldsTest.twoPurgesWithNoIdHaveNumbersOfTheirOwn`, and `RestoreQueueTest.aPurgeWithNoIdComesBackFromEveryPartOfAWideQueue`.

**Cost.** `--before-purge` waits one interval longer for its cut.
