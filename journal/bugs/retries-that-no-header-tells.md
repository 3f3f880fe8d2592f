# Three retries that no node can recognise

**Not bugs, but [limits](../../docs/guarantees.md#retries).** The third is [fixed for purges](held-past-its-key.md). All come from our own records, and each has a test of what happens.

| Case | Two histories with the same bytes | Test |
|---|---|---|
| A fork's retry is merged | A worker's first attempt is stored, its answer is lost, and it retries: one message. Or a fork with the same ID and message loses its first attempt on the way, and retries: two. A 503 only postpones the choice to attempt 3. | `SharedKeyTest.aRetryIsTakenForTheOnlyEarlierAttempt` |
| A send with no ID is stored twice | A retry, or a second equal message. Merging would lose the second. | `RetriesTest.equalSendsWithNoIdAreTwoSends` |
| A call outlives its key | A request that a proxy held for six minutes, or a new one from a client whose clock is six minutes slow. For [machines that sleep in turns](../suspended-machines.md), every clock and frame is as if nobody had slept. | `SharedKeyTest.anUnmarkedCopyOfASendIsKnownForItsWindowAndThenIsANewSend` |

A dedup ID avoids the first two. The third's histories are equal only once the key is forgotten.
