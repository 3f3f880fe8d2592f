# With no invocation ID, a change that the network held undoes a newer one

**Open.** No fix was tried yet.

**Found by** an independent tester, in recorded runs and by a script. A change of visibility was held for 6 s before it reached a node. It shortened an acknowledged lease of 600 s, and a second worker got 6 of 6 jobs.

**Cause.** `LeaseChanges` dates a change by its arrival at a node, and with no ID nothing else ties it to its retry. Only the signed times could order them, and those are by the client's clock.

**Test.** `LateChangeTest.changeWithNoIdThatTheNetworkHeldDoesNotUndoANewerOne` is expected to fail.
