# After a flood of changes, a retry undid a newer one

**Open.** No fix was built. It is no limit, since a node that kept its notes could tell the retry from a new call.

**Found by** a review of the manual, which had it among the limits. It was shown on simulated nodes, by choosing calls that fall into one row.

**Cause.** The catalog keeps its notes of calls in 1,024 rows of 64, and those of creations in 2,048 rows of 16. A full row drops a note of the account that has the most there.
The retry of that call is then a new call. It can bring back a grant or a deleted queue, or delete the name's next queue with its messages.

| Option | Why not yet |
|---|---|
| Refuse new changes while a row is full | It would stop a cluster that creates 60,000 queues in half an hour. |
| Let a row remember the latest second that it has forgotten, and answer 503 to whatever may be that old | In such a bulk, the retries of throttled calls would fail too, and so would every call of a client with a slow clock. |
| A table of notes that grows under the catalog's budget | It is the right fix, and needs a new kind of catalog entry. |

**Test.** `RetriedChangeTest.aFloodOfChangesMakesNoRetriedDeleteANewOne` is expected to fail.
