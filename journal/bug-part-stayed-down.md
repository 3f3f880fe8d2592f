# A quiet node took a wide queue's part for down after it was back

**Open.** It was found too late for a fix to be tested, and none was tried. No message is lost.

**Found by** an independent tester of the queue engine, in 4 of 6 tries. 20 s after an outage, an unmarked repeat of a receive got another message than its first attempt, whose own stayed hidden for one timeout. That was on real processes, with a control that passed.

**Cause,** by reading. `Router.isDown` holds until that loop's next call to the shard is served, however old the stall is. `FormerQueues` skips a shard by the same mark.

**What a fix needs.** Count a stall only if it was seen in the last few seconds.

**Test.** `SlowShardTest.aShardThatIsBackIsNotDownForANodeThatHasNotCalledItSince` is expected to fail.
