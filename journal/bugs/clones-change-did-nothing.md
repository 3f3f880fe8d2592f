# A Kotlin clone's change of a queue got 200 and did nothing

**Fixed** in 0.3.0, by [the rework](../a-retry-undoes-nothing.md): Kotlin's ID is doubtful for every change and purge.

**Found by** an independent tester, by reading. Tests of the gateway and of a simulated cluster then showed it. No real checkpoint was used.

**Cause.** Processes from one checkpoint share the IDs of the SDK for Kotlin, [which we trust](silent-resends.md). A send's key also covers its content, and the second of a first attempt. The catalog's notes covered neither:
changes of tags and permissions, and creations, were known by the ID and the queue's name alone, and `RecentCalls` matched any two attempts with one hash.

**First fix.** Unless an ID is surely unique, the hash covers what the call asks for. `RecentCalls` uses `AttemptTag.mayRepeat` as sends do, so first attempts of different seconds are different calls. That also holds for `DeleteQueue`.

**What that left.** A clone's equal change in the same second is byte for byte OkHttp's silent repeat of the other's, and a clone's retry is byte for byte the other's retry. We took that for impossible, but missed the third answer: 503 unless the queue is as asked. `RetriedChangeTest.aChangeUnderADoubtfulIdUndoesNothingNewer` failed before, and `ClonedChangeTest` holds that Kotlin's calls get that rule.

**Tests.** All cases of `ClonedChangeTest`, and `RetriedChangeTest.firstAttemptsOfDifferentSecondsAreDifferentCallsThoughTheyShareAnId`, failed before.

**Cost.** Under an ID that is not surely unique, a retry of one of these calls is not matched with an attempt from before the upgrade.
