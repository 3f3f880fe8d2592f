# Large calls can get several times a tenant's quota of bytes

**Open.** No fix was tried.

**Found by** a tester (a model), on unchanged processes of 0.4.0.

**How it shows.** Sends of 1 MB at 100 KB/s got 5.6 times the quota on six nodes. The test gets 5.4.

**Cause.** `RateArbiter.steer` clamps away the fall that one large call causes, and raises the share again in the idle rounds that follow.

**A fix to try.** Spread a call's cost over the rounds that it is worth.

**Test.** `RateArbiterTest.callsOfTenSecondsQuotaEachGetNoMore`, expected to fail.
