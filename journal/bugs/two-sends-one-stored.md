# Two sends were acknowledged, and one was stored

**Fixed.**

**Found by** an independent test of the clients. We had called it a limit, and a test demanded it.

**How it showed.** Two forks of a worker, or two processes from one checkpoint, draw the same invocation ID and send an equal message with no dedup ID. Both got success. Publishes did the same.

**Cause.** Two guesses. A retry under a doubtful ID was merged with a lone earlier attempt, though it may be a fork's whose first attempt never arrived.
And Kotlin's ID was trusted, since its HTTP client [repeats requests silently](silent-resends.md). A third guess went the other way: once two sends shared an ID, every retry under it was stored again.

**Wrong guess.** That a 503 "only postpones the choice to the SDK's retry". It does not if every later attempt gets 503 too. The call then ends with an unknown outcome, which is true in both histories.

**Fix.** `SendKeys` has one rule. A request under a doubtful ID is acknowledged only for what it stored itself, and is stored only if all stored requests are surely of other calls.
That is so if they have its attempt number. For Kotlin and old PHP they must also have been signed in another second, which a new form of tag carries. Everything else is refused.
All stored requests of a hash thus have one number, so the four that the table keeps there can speak for any number of forks. A fifth outlives those four, and so leaves a note in the table of 35 minutes.

| Option | Why not |
|---|---|
| Store whatever is in doubt | Every lost answer would make a duplicate that nobody is told of. |
| Refuse every second request under a doubtful ID | Forks that send equal heartbeats would fail with no fault at all. |
| Refuse every second request from Kotlin | Clones that start minutes apart were told apart before, and would now fail. |

**Before the upgrade is finalized,** an entry must store what it stores on 0.3.0. Its answer is no part of the state, though, so a new leader refuses where an old one merges. The retry under a shared ID would still be stored again, so the gateway looks it up first.
No old tag can match a silent repeat and still tell it from the node's own, so the gateway looks Kotlin's send up first.
We first gave that send a doubtful tag. An independent test of the fix then had a silent repeat overlap its first copy: both passed the look-up, and up to 39 of 40 were stored twice, where 0.3.0 doubled none.
It now keeps the tag of 0.3.0 until the upgrade is finalized, so no case is worse than before. Two clones' sends that overlap are merged until then. `RetriesTest.beforeThenTwoCopiesThatBothPassTheLookUpAreStoredOnce` failed before.

**The real SDKs,** behind a relay that loses one request or answer. Clones were two JVMs whose generators we seeded alike. Java 1 (1.12.780) and Kotlin (1.6.62) behaved alike, for sends and publishes.

| Case | 0.3.0: acknowledged, stored | Now |
|---|---|---|
| Two clones | **2, 1** | 1, 1 |
| A lost answer | 1, 1 | 0, 1 |
| A lost answer, with a dedup ID | 1, 1 | 1, 1 |
| A lost request | 1, 1 | 1, 1 |

C++ (1.11.833) now gives the last three rows too. We feared that its libcurl would repeat silently, as PHP's does. In this run it did not: it had been sent `100 Continue`. PHP and Rust were not run.

**Cost.** With no dedup ID, the SDKs for C++, Rust, Java 1, Kotlin and PHP before 8.2 report an error after a lost answer, where they reported success. C++ took 26 s and 11 attempts to give up.
An application that then sends again makes a duplicate, as after any 503. One such entry fails its whole batch.

**What is left.** A proxy's repeat under a doubtful ID is the same bytes as a fork's first attempt, and is stored.

**Tests.** `SharedKeyTest.aRetryThatMeetsEarlierAttemptsIsNeitherAcknowledgedNorStored` and the three after it failed before. They replace tests that demanded the merge and the duplicate. `RetriesTest` has the headers, and the simulator's forks now lose first attempts.
