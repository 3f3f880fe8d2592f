# A dead letter that arrived after its source was created again failed every move task

**Open.** It was found too late for a fix to be tested, and none was tried. No message is lost.

**Found by** an independent tester of the queue engine, on 3 of 3 queues. Ten moves waited for a dead shard while their source was deleted and created again. Each later task with no destination failed with `NonExistentQueue`, after about 40 messages. That was on real processes, with a control that passed.

**Cause,** by reading. `Mover.pack` looks up the source's name as it sends, and the catalog has none by then. It is a hole in [an earlier fix](bug-redrive-to-recreated-source.md).

**What a fix needs.** Keep the name in the profile, which outlives the deletion.

**Test.** `DeadLetterLinkTest.deadLetterThatArrivesAfterItsSourceWasCreatedAgainIsMovedBack` is expected to fail.
