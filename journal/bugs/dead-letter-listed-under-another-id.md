# A dead letter was listed under another ID while its good copy was away

**Fixed.**

**Found by** the simulator, in seed 8,604 of one build, as `EXACT_LISTINGS`. A body was damaged on two replicas, and the third was down.

**Cause.** A dead letter's ID is in its body. So that a lost body would not stop every listing, one that could not be read was listed under its own number. But a read also fails while a good copy is out of reach, or if the message was deleted just then.

**Fix.** That is done only for a body that every replica has said it lacks. Otherwise the page is asked for again, and in the end gets 503.

**Test.** The last step of `MovesTest.deadLetterWithoutABodyStaysListed` failed before.

**Cost.** Such a page fails until the replica is back or replaced, and for a moment after a loss, until every replica has been asked.
