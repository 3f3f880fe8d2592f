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

**Cost.** After such a loss, messages that were purged or deleted, also from the copy, and that the survivor's stream has not released, return. `SalvageTest.secondLossBringsBackNothingThatTheSurvivorsStateStoreKnowsToBeDeleted` is expected to fail.
