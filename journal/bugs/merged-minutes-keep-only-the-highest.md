# CloudWatch's `Minimum` and `Average` of old minutes are their `Maximum`

**Open.** No fix was tried.

**Found by** a tester (a model), on unchanged processes of 0.4.0.

**How it shows.** Ten minutes with a minimum of 0 and an average of 5 later read 10 and 10.

**Cause.** `Frame.through` keeps only the higher of two levels.

**A fix to try.** Keep the least and the sum too. Frames pass between nodes, so that needs a new wire form.

**Test.** `HistoryTest.mergedMinutesRememberTheirLowestLevel`, expected to fail.
