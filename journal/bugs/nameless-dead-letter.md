# A dead letter that arrived after its source was created again failed every move task

**Fixed.** No message was lost.

**Found by** an independent tester of the queue engine, on 3 of 3 queues. Ten moves waited for a dead shard while their source was deleted and created again. Each later task with no destination failed with `NonExistentQueue`, after about 40 messages. That was on real processes, with a control that passed.

**Cause.** The mover looked up the source's name as it sent, and the catalog had none by then. It was a hole in [an earlier fix](redrive-to-recreated-source.md).

**Fix.** It takes the name from the owner in the profile, which outlives the deletion. A profile has an owner once the upgrade is finalized.

**Test.** `DeadLetterLinkTest.deadLetterThatArrivesAfterItsSourceWasCreatedAgainIsMovedBack` failed before.

**Cost.** None.
