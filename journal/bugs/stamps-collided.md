# A new heartbeat was taken for a late attempt at another

**Fixed.**

**Found by** an independent tester of the core, unprovoked in about 60,000 heartbeats, and then by a script. All ten entries of a batch got 503, which no SDK retries, and second workers got the jobs.

**Cause.** A stamp held 25 bits of its call's hash. [Keeping 128 stamps](fifth-change-forgets.md) instead of four made one heartbeat in 262,000 of a long job meet an equal one.

**Fix.** It holds 57 bits, which makes that one in 10^15.

**Test.** `RetriesTest.changesOfVisibilityWithSimilarHashesAreTwoCalls` has two IDs that shared a stamp.

**Cost.** A stamp takes 8 bytes instead of 4, in a call and in a record. Those of storage format 3 are dropped when they are read.
