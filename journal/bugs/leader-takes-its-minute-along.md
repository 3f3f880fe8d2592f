# A change of leader loses up to a minute of CloudWatch's counts

**Open.** No fix was tried.

**Found by** a tester (a model), on unchanged processes of 0.4.0.

**How it shows.** A finished minute showed 120 sends, and 90 for good after a kill. The loss of the minute under way, in planned changes too, was known.

**Cause.** Only the leader counts, and followers fetch its frame `Historian.COPY_DELAY_MILLIS` after the minute.

**A fix to try.** Push each frame as it is made, and one more before a lead is handed over.

**Test.** `QueueHistoryTest.aFinishedMinuteOutlastsItsLeader` and `aLeadThatIsHandedOverTakesItsCountsAlong`, expected to fail.
