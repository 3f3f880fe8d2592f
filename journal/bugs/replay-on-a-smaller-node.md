# A retried receive on a smaller node gets only some of its messages

**Fixed,** unless the retry reaches a node that is smaller than the first attempt's node reckoned with.

**Found by** an independent test of clients. A node of 2,048 MB claimed ten messages of 250 KB, and the retry on one of 256 MB got five. The others stayed hidden, with a delivery spent.

**Cause.** `Fetching` caps a reply at what the node may reserve, also for a replay.

**Fix.** Every node caps a reply at what the smallest may reserve. It works that out from the budgets that nodes already state in the catalog, so no format changes.
By reading, two equal small nodes could also differ: in XML the cap rose with the stored size of what a call had picked, and a replay picks less. It is now one number.

On real processes, 0.3.0 again claimed ten and replayed five. This build claimed five and replayed five.

**Cost.** Beside a node of 256 MB, every node returns about 1.3 MB of messages at most. A cluster of equal nodes loses nothing.

**What that broke.** An independent test of the fix had 0.3.0, which claims by its own size, claim ten. The retry on an equally large node got five, as a third node was small.
A replay cannot simply take its node's own cap: one that finds no claim makes a new one, which would bring the first bug back. So a replay that may exceed the common cap first asks the shard for its claim, and takes the node's own cap only if there is one. That costs one more call, among unequal nodes alone.
`AnswerMemoryTest.aRetryHasItsOwnNodesRoomOnlyForWhatWasClaimedBefore` failed before.

**Still open.** A claim that 0.3.0 made, or that was made before a smaller node joined or `memoryMb` was lowered, can exceed the small node's cap. By reading, so can a new claim of a replay whose old one was found, but has just ended or is too old to be replayed. That node cannot hold the answer, which leaves these:

| Option | Why not |
|---|---|
| Let a replay pass the cap | The cap is what keeps the node alive. |
| Refuse the retry | All ten would stay hidden. |
| Hand the others back | The shard cannot know that nobody got them. A proxy's second copy, or a reused `ReceiveRequestAttemptId`, would give a job to two workers. |

**Test.** `AnswerMemoryTest.aLargeNodeClaimsNoMoreThanARetryOnTheSmallestHasRoomFor` failed before. `AllowanceTest.norDoesOneWithLessRoom` is expected to fail.
