# A purge that was cut off was never finished, or was finished late

**Fixed.**

**Found by** three independent testers, of the queue engine, of queues' lifecycles, and with a record of clients' requests.

**How it showed.** A retry under a doubtful ID, or none, got `PurgeQueueInProgress`, which says that the purge has had its effect. Yet the messages were delivered, if a node had died between the mark and the floor,
or a wide queue's other part had been away. Or the first attempt reached the other parts after that answer, and took newer sends.

**Cause.** Only a repeat of the very same request could finish a purge. A locked-out one stopped at the first part's mark.

**Fix.** It now raises the floor to the earlier mark, learns the tag of the request that made it, and purges the other parts under that request's key. Only then is it refused. The first attempt then finds those marks.

**What we left.** With no retry, nobody finishes a purge. Its caller has had no answer or a 503, which promise nothing, and no step of it can begin after 15 s.

**Tests.** `LatePurgeTest.aRetryInDoubtFinishesTheOtherPartsAndTheFirstAttemptThenSparesThem` failed before. `SweeperTest.purgeThatWasCutOffAfterItsMarkIsFinishedByARetryInDoubt` fails if the floor is not raised.

**Cost.** A locked-out purge needs every part, and gets 503 while one is away.
