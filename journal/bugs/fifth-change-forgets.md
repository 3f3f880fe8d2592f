# A late change of visibility won once four more had followed its retry

**Fixed,** in two steps.

**Found by** an independent tester of retries, who dropped a client's packets to one node for 5 s. The retry and four more changes succeeded elsewhere. TCP then delivered the first attempt, and 20 of 20 jobs were on offer again.

**Cause.** A lease kept four stamps. Beyond those it went by a request's arrival at a node, which leaves out its time on the network.

**Fix.** It keeps 128, which alone only moved the bug. A lease that may have dropped a stamp in the last 315 s now treats an unknown call like [one with no ID](held-change-with-no-id.md):
it is not shortened to a timeout that it has had.

**Wrong guess.** That a full list was reason enough for doubt. A test with jittered heartbeats then had its 160th refused. The lease now also keeps how fast it has been changed, and at one change in 5 s or slower there is no doubt.

**Tests.** `LateChangeTest.attemptThatTheNetworkHeldDoesNotUndoManyLaterChanges` failed before, at 4 and later at 128. `LeaseChangesTest` checks the bound at several paces.

**Cost.** Each change adds 8 bytes to its message's record, up to 1,024, and every later write of the record carries them. The effect on speed was not measured.
A worker that has made 128 quick changes can get 503 for a new one that shortens its lease.
