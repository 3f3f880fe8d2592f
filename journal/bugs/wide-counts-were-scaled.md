# CloudWatch counted sends that were never made

**Fixed.** No release has it.

**Found** on three real nodes, with a queue of width 3. One node was killed at second 45 of a minute, and 300 messages were sent from second 51. That minute's `NumberOfMessagesSent` was 606, 616 and 163, by which node was killed.

**Cause.** `GetQueueHistory` gives rates, so it scales each part's counts to the time that the first part was observed. A part with a new leader has been observed for only some seconds. CloudWatch took those estimates for counts.

**Fix.** Counts are added from the parts' own samples. Levels still come from the combined ones, so a minute that some part lacks shows none. `WindowTest` has the case.

**Tests that assumed no election.** On a starved machine two cases of `CloudWatchTest` failed just as a node was found silent and its shards changed leaders. That loses the minute's counts, as the manual says. The tests of pages, tenants and protocols now read a level, which outlasts it. The test of counts compares the shards' terms before and after, and judges the first run in which none changed.

**Left.** Followers could keep counting, so that a planned change of leader lost nothing. And a wide queue can lack the current minute's levels for the instant of an election, when its parts' open periods do not overlap.
