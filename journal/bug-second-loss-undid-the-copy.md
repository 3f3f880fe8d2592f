# A second loss took messages that its survivor held

**Fixed in part.** Nothing that the survivor holds is lost, but deleted messages can return.

**Found by** an independent review of the salvage, by reading. We then showed it on simulated nodes, and not on real processes.

**Cause.** A salvage keeps its progress in three places: the copies in the stream, the old subject's floor in the state store, and the switch in the catalog.
A survivor of a second loss can be behind in the first alone. It still had the old messages, but the floor or the switch said that they were copied, and the sweeper released them.
The review had seen only the floor. The switch was worse: a survivor that had missed the whole copy lost the whole queue.

**Fix.** Once the subject that was copied to is closed too, only the stream says how far the copy came. The sweeper releases nothing beyond that, and the copy goes on from there.
If the queue was switched already, the rest goes to the newest subject, behind what the middle one holds.

**Not taken.** Filling the middle subject again. The state store may have records under its numbers, which could then mean other messages.

**Test.** `SalvageTest.secondLossLosesNothingThatASurvivorWhichMissedTheCopyHolds`. Three of its four cases failed before. The older test of a second loss had a survivor with every entry.

**The first fix looked only one subject back.** An independent tester lost over half of a queue in a third loss. The salvage now goes through every earlier subject. `RepeatedLossTest` failed before.

**A third loss doubles nothing.** We suspected that dropping a middle subject forgets how far the oldest was copied to it. The stream keeps that row for good.
`RepeatedLossTest.lossAfterLossAmidAPageDoublesNothing` cuts each copy between a page and its release. It passed with 24 random seeds of three to five losses, and the testers' scripts passed on real processes in four runs.

**Cost.** After such a loss, messages that were purged or deleted, also from the copy, and that the survivor's stream has not released, return. `SalvageTest.secondLossBringsBackNothingThatTheSurvivorsStateStoreKnowsToBeDeleted` is expected to fail.

**That cannot be fixed with what is stored.** The survivor's stream has `m1` and `m2` in the old subject, and nothing of the copy. Its state store has the old floor at 2, and the copy's first message as deleted.
In one history `m1` had expired before the copy, so the deleted one is `m2`. In the other it is `m1`, and `m2` is live. To leave `m2` out loses a message in the second, so it returns in the first.
A fix would write each copy's old number to the state store, and keep it for good, since a survivor can be any distance behind. We did not build that: a mistake in it would turn a repeat into a loss.
