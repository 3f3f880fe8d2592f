# A Kotlin clone's change of a queue got 200 and did nothing

**Fixed in part.** Equal changes in one second or in a retry remain, which no node can tell from one call.

**Found by** an independent tester, by reading. Tests of the gateway and of a simulated cluster then showed it. No real checkpoint was used.

**Cause.** Processes from one checkpoint share the IDs of the SDK for Kotlin, [which we trust](bug-silent-resends.md). A send's key also covers its content, and the second of a first attempt. The catalog's notes covered neither:
changes of tags and permissions, and creations, were known by the ID and the queue's name alone, and `RecentCalls` matched any two attempts with one hash.

**Fix.** Unless an ID is surely unique, the hash covers what the call asks for. `RecentCalls` uses `AttemptTag.mayRepeat` as sends do, so first attempts of different seconds are different calls. That also holds for `DeleteQueue`.

**What is left.** A clone's equal change in the same second is byte for byte OkHttp's silent repeat of the other's, and a clone's retry is byte for byte the other's retry. Making those again would let every Kotlin user's retry undo a newer change. `RetriedChangeTest.aClonesEqualChangeInTheSameSecondIsMade` is expected to fail.

**Tests.** All cases of `ClonedChangeTest`, and `RetriedChangeTest.firstAttemptsOfDifferentSecondsAreDifferentCallsThoughTheyShareAnId`, failed before.

**Cost.** Under an ID that is not surely unique, a retry of one of these calls is not matched with an attempt from before the upgrade.
