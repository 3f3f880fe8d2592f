# A leader that had not heard of an accepted loss lost messages

**Fixed.** Since [recovery in place](../recovering-in-place.md) the shard itself knows of its loss, and `RecoveryTest.leaderThatHasYetToHearOfTheLossFromTheCatalogLosesNoSend` holds that. What follows is the record from before.

**Found by** a developer, by reading, while following a lead on the salvage's notes. It was shown on simulated nodes, and not on real processes.

**How it showed.** Two rebuilt replicas got the shard's entries and no news from the catalog, and one of them came to lead. It acknowledged a send that never appeared, and released bodies that the salvage needed.

**Cause.** Only the catalog says which subjects are closed, and only the survivor has to know that before the shard reopens. To a later leader with an older copy they looked open.
It gave the send a number that the state store had closed already.

**Fix.** A replica's term holds the number of its latest loss. While that is above what the node's catalog knows, its engine answers `Retry`, and its sweeper, moves and tasks wait.

**Tests.** `UndoneMovesTest.leaderThatHasYetToHearOfTheLossLosesNoSend` and `leaderThatHasYetToHearOfTheLossReleasesNothing` failed before. No test covers the wait of moves and tasks.

**Cost.** Such a leader serves nothing until it has heard, from the catalog or from a neighbour. After an upgrade, a shard whose loss an earlier release accepted may wait for one write to the catalog.

**The lead itself did not show.** It was that a note could make a later salvage skip live messages. 140 seeds of three to five losses, most amid a copy, with changes of leader and any replica as the survivor, lost and doubled nothing.
`LossAmidCopyTest` keeps that story.
