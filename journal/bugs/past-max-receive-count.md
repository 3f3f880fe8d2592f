# Two statements that the engine did not keep to the letter

**Not bugs. The pages were wrong, and are corrected.** Both were found by comparing the manual's pages with each other.

**A message passes `maxReceiveCount` once its dead-letter queue is deleted.** It has nowhere to go. It could be dropped, which loses it, or hidden until it expires, which
loses it later and holds up its FIFO group. So it is delivered on, and moves when a queue takes the name. `DeadLetterTest.aDeadLetterQueueThatIsCreatedAgainIsUsedAgain` and `MovesTest` cover that.

**The oldest records are retired by a floor, not each at its revision.** The aim is that no record goes whose revision has just changed. The search reads every record of the range, and goes on only
while each is released, and finished or closed. A finished record is final, which an invariant checks on every replica, and the store refuses swaps under the floor. So none can have changed.
