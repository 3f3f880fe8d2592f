# After a short freeze, messages waited 20 s beside a waiting worker

**Fixed.**

**Found by** an independent tester of [the new run after a break in the clock](restored-with-memory.md), which caused it. Four nodes froze for 2 s, and one's clock counted it. 794 of 3,084 messages then waited over 8 s. None was lost.

**Cause.** A new run makes every link of its node greet again, and what was under way on them is dropped. That is not reported as a lost link, since the peer is alive. Other calls are repeated within 2 s, but a long poll only after its wait.
A poll could always be lost so, as when two nodes dial each other at once. The new run only made it common.

**Fix.** The transport reports a link that was ended in order, and a router then repeats its polls to that node.

**Tests.** `FailoverTest.pollThatWasDroppedWithAPartedLinkIsRepeatedAtOnce` and `MeshTest.aStaleLinkCarriesNothingUntilItsEndsHaveGreetedAgain` failed before. In the tester's script the longest wait fell from 23 s to 3.1 s.

**The first fix made it worse.** An independent tester of it found polls stranded that had been alive. The other end began its new run a moment later and parted the new link too, and the next repeat fell into the 50 ms between dials, where messages are dropped.
The first attempt then claimed a message, and its answer was thrown away as not the latest. With `maxReceiveCount` 1, 4 of 40 messages were dead-lettered that no worker had seen.
Now only a failed dial is followed by a pause, and an answer that is thrown away has its poll repeated within 0.2 s. `MeshTest.aLinkThatIsPartedAsSoonAsItOpensIsDialledAgainByTheNextMessage` and `FailoverTest.pollWhoseRepeatIsLostFetchesWhatItsFirstAttemptClaimed` failed before.

**Why the simulator missed it.** Its sender greets again without dropping anything, and no check times a poll.

**Cost.** A link that is closed for idleness repeats the polls to its node too. A relayed poll that is dropped between its relay and the leader still waits out its time.
