# A quiet node took a wide queue's part for down after it was back

**Fixed.** No message was lost.

**Found by** an independent tester of the queue engine, in 4 of 6 tries. 20 s after an outage, an unmarked repeat of a receive got another message than its first attempt, whose own stayed hidden for one timeout. That was on real processes, with a control that passed.

**Cause,** by reading. `Router.isDown` held until that loop's next call to the shard was served, however old the stall. `FormerQueues` skips a shard by the same mark.

**Fix.** A loop keeps one count of its own waiting at a stalled shard until that answers. It used to make one only when somebody asked, so the first to ask got the old verdict.

**Why not let the mark expire,** as we first meant to. A quiet node would then take a dead part for sound, and its next receive would wait for that part and fail.

**Cost.** A loop that has met a dead shard goes on probing its replicas every 100 ms, and warning of it, though no client calls.

**Test.** `SlowShardTest.aShardThatIsBackIsNotDownForANodeThatHasNotCalledItSince` failed before.
