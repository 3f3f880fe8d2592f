# `--before-purge` omitted messages that were moving

**Open.**

**Found by** a review of [the design](../undoing-a-purge.md#left). Such a message is neither in the dead-letter queue nor among those restored.

**Cause.** A purge ends a move that cannot arrive. Its record then looks like that of one which arrived, so `Stretch.wasInQueue` passes over it.

**Fix.** None has been tried. The record would have to say how the move ended.

**Test.** `RelayedJobTest.aJobWhoseMoveAPurgeHasEndedIsRestored`, marked `@KnownBug`.
