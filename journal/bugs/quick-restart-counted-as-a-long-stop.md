# A quick restart counted as a long stop if the node had met no peer

**Fixed** before any release had it. It cost availability, and no data.

**Found by** a tester (a model), on three real nodes. One was dead. Another was cut off for 5 minutes and restarted twice meanwhile, each time at once. With the link back, their shard stayed closed.

**Cause.** [An earlier fix](witnesses-passed-an-old-disk.md) measured a stop from the mark's last note of the cluster's time. A process that has met no peer has no such time, and took no notes.

**Fix.** Such a process notes that it is alive, by the machine's clock, in a new field of the mark. To renew the old note with the expected time would have needed no field, but that note also dates the log's end, where a guess must not pass for the cluster's time.

The mark's file was zeroed if it was too short, which would now have made each upgrade count as a reboot. It is extended instead.

**Tests.** `OldDiskTest.andSoDoesOneThatRanForLongWithoutMeetingAPeer`, which failed without the fix, and `MarkFileTest.theLastReleasesShorterMarkIsKept`.

**Cost.** Eight bytes of shared memory.
