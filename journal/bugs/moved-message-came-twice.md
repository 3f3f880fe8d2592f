# One group kept another from catching up, and after an accepted loss a message came twice

**Fixed.** The fault was in Raft's catching up, and not in moves.

**Found by** seed 3000032 at `77e87846`, 1 of 300: "a message that was moved comes once: 2 in moves-2".

**Wrong guesses.** The survivor's stream had been starved for 297 s, so we suspected the retirement of records after five minutes. All nodes restarted 2 s after the recovery, so we next suspected
what `Recall` keeps only in memory. Both guesses took for granted that the survivor's state store had kept up, as the run intends.

**The trace.** A print of each write showed that no message of `moves-2` had moved at all. Seven had been deleted there, and neither of the survivor's stores had heard of that.
Its state store was at entry 403 when the cut healed, and still at 403 of 497 when the other disks were wiped 4.4 s later. The recovery was right for what it was given.

**Cause.** A loop's groups share one `CatchUpWindow` for each lagging node, which writes a batch off after a second with no acknowledgement. Both groups had their leader on one loop.
The starved stream filled the window. Each time that its batch was written off it was the first to ask, and filled the window again. The state store was refused at all 44 ticks.
So a group that made no progress kept a sound one behind, and a loss took more than it had to.

| Option | Verdict |
|---|---|
| Have the run wait until the state store is level | It hides the fault. |
| Let each group always have one batch under way | The window then bounds nothing on a node with many groups. |
| Serve the groups in turns | It needs wake-ups between groups, and changes every catch-up: all groups would become level late, and none early. |
| **Give a follower no more room while entries that were written off are still in flight** | Chosen, and the only one built. Nothing changes while acknowledgements come within a second. The usual probe finds lost entries, and `CatchUpFloor` still feeds a slow follower. |

**Test.** `CatchUpTest.groupWhoseEntriesGetNoAnswerLeavesTheWindowToTheOthers`, and the seed.

## The first guess was a bug too

We staged it by hand. Two shards are lost, and the source's loss is accepted 16 minutes after the target's. Of 20 messages whose arrivals were lost, 10 had been deleted, as the survivor's state store knew. All 10 came again.
Their records had been retired five minutes after the deletes, and the loss note's floor was older than that, so the source was told that its moves were absent.

Forwarding records already stayed while a source kept asking for them. That rule now covers every record from before the loss in a queue that takes moves, and a shard that has yet to answer counts as asking.
It keeps at most one record for each message that the queue had by the loss.

**Test.** `UndoneOnwardMovesTest.sourceMayStayAwayForLongerThanRecordsAreKept`.
