# One cut link between nodes can double a tenant's quotas

**Open.** No fix was tried.

**Found by** a tester (a model), on unchanged processes of 0.4.0.

**How it shows.** With one link down, a quota of 60 calls a second let 116 to 120 through.

**Cause.** `RateExchange.chooseArbiter` takes the first candidate that answers this node, even if that one reports to another.

**A fix to try.** Have such a candidate pass the report on.

**Test.** `RateExchangeTest.aQuotaHoldsThoughOneNodeCannotReachTheArbiter`, expected to fail.
