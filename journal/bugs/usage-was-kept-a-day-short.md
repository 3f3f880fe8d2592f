# Usage was kept for 44 days and some hours

**Fixed.**

**Found by** a tester (a model), on unchanged processes of 0.4.0.

**How it showed.** Sends of 23:30 were gone 44 days and 3 hours later.

**Cause.** The 45 rows included the day under way.

**Fix.** 46 are kept.

**Test.** `UsageMeterTest.fortyFiveWholeDaysAreKeptBesidesToday`.
