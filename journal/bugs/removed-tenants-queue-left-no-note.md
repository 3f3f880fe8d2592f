# A partner's retried purge emptied the queue of a tenant that was removed and created again

**Fixed.**

**Found by** an independent tester of the fixes for late calls. A partner purged a shared queue, and the answer was lost. The tenant was removed and created again with its account ID, and the queue too. The retry then took all 10 new messages.

**Cause.** The note that lets a purge ask a name's former queue was written only together with the note of a client's call. A removed tenant's queues are deleted by the catalog's leader, with no call.

**Fix.** Every deletion writes the note under the queue's name, whoever asked for it.

**Test.** `LatePurgeTest.aQueueThatWentWithItsTenantTellsWhichPurgesItHad`. It failed before.

**Cost.** Each such deletion also writes a row of notes. For 30 minutes, creating or restoring one of those names takes 3 s, as after `DeleteQueue`.
