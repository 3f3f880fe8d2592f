# Sends under one invocation ID froze every replica

**Fixed.**

**Found by** an independent tester of tenants' isolation: loops stood still for up to 40 s.

**Cause.** Under a trusted ID, first attempts that are signed in different seconds are different messages with one hash. Each later one read all their rows while it was applied.
We had bounded this for doubtful IDs only.

**Fix.** After two entries, any request with a tag goes under a hash of its own. Purges have the same bound.

**Test.** `SharedKeyTest.aHashHasFewEntriesWhateverItsTags` found 999 entries before.

**Cost.** A first attempt probes the index in memory twice, not once. That was not measured.
