# A tenant's ordinary busy queue was paced for minutes

**Fixed:** [admission](../admission.md) has replaced pacing, and need not tell a backlog from a flood. `AdmissionTest.aNewTenantWithFewConnectionsWorksOffABurst` now passes. The rest is the story of a first, partial fix.

**Found by** the run on [27 nodes](../the-peak-on-27-nodes.md#pacing-held-back-the-queue-that-most-needed-widening), where sends took up to 34 s.

**Cause.** A second of saturation begins the pacing, which steers toward 40% load. A new tenant that needs more than that then has a backlog, which the pace itself feeds, until the five minutes are over.
In `LoadModel`, a tenant at half of the capacity was 29,000 sends behind after 45 s. The pace held no call for over 2 s: the rest of the wait was in the client.

**Fix.** `Reprieve`. As the pace falls, a tenant with free connections goes on calling at its own rate, while one with a backlog calls only as it is answered. If that rate is below the saturated one, pacing ends.

**Tests.** `PacingTest.aNewTenantThatTheNodeCanCarryIsLetGoWithinSecondsOfABurst` failed in all five cases before. `aFloodThatKeepsOpeningConnectionsSlowlyIsLetGoOnlyOnce` guards the other side.
None of this was run on real processes, whose rates are noisier.

**Cost.** A flood that opens its connections slowly can have some 7 s unpaced, once a minute.

**The rest.** A tenant whose connections are all busy makes one call for each answer, whether its client holds a thousand more or no end of them. The nodes see the same until the backlog is gone, so letting one go lets the other go.
Any time limit shorter than the five minutes is also the time after which a flood wins. The stall ends by itself at that limit, and pacing refuses no call.
`aNewTenantWithFewConnectionsWorksOffABurst` shows it, and is expected to fail. A queue that truly saturates its node is paced too, and the widener still judges it by its paced rate. Telling the widener of the pace was not tried.
