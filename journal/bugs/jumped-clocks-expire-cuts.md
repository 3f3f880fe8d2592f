# A jump of most clocks expired the earlier cuts

**Open.**

**Found by** a review. After a jump by more than the time for which cuts are kept, no earlier cut is left to restore.

**Cause.** `Coordinator.expireIfDue` counts back from the newest cut's time, which is that of the middle clock.

**Fix.** None has been tried. Cuts could expire by time that was seen to pass.

**Test.** `BackupFaultsTest.aCutIsKeptForItsTimeWhateverTheClocksSay`, marked `@KnownBug`.
