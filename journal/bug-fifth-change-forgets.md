# A late change of visibility won once four more had followed its retry

**Narrowed, and still open** past 127 later changes.

**Found by** an independent tester of retries, who dropped a client's packets to one node for 5 s. The retry and four more changes succeeded elsewhere. TCP then delivered the first attempt, and 20 of 20 jobs were on offer again.

**Cause.** A lease kept four stamps. Beyond those it went by a request's arrival at a node, which leaves out its time on the network.

**Fix.** It keeps 128: two minutes of heartbeats at one a second, or an hour at one in 30 s.

**Tests.** `LateChangeTest.attemptThatTheNetworkHeldDoesNotUndoManyLaterChanges` failed before. The case of 128 is marked `@KnownBug`.

**What remains.** Only a list that is bounded by time alone would close it, and a worker could then grow a record without limit. The signed time would rest on the client's clock. Neither was built.

**Cost.** Each change adds 4 bytes to its message's record, up to 512, and every later write of the record carries them. The effect on speed was not measured.
