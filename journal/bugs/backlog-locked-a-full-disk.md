# A backlog that had filled the disks could not be delivered

**Fixed.**

**Found by** two independent tests, of the core and of the operator's tools. Each showed both forms, with no fault. 9,448 acknowledged publishes waited beside an empty queue. And 16,340 of 16,350 dead letters stayed in flight, where no worker of either queue could get them.

**Cause.** An arrival was judged as a new send of the largest holder. The room that it waited for was held by the messages that waited. Whatever a worker freed went to new publishes, since a refused copy pauses.

**Options.**

| An arrival is judged | Why not |
|---|---|
| By a higher threshold than a send | Neighbours or a fan-out reach that one too. |
| Without its source's bytes | Two large sources lock each other. |
| By all that its tenant has borrowed | A topic's queue takes it all, and that queue's dead letters are stuck. |
| By its target's own bytes | One topic with 2,000 queues takes every small tenant's room. |
| By its target's part of what its tenant may borrow | Taken (`Borrowers`). A target that has got rid of its last batch always takes another, for up to 32 targets at a time. |

**What went wrong first.** Only an empty target could take from the reserve. An independent test of the fix locked the disks again with one delayed message of 8 bytes. `BorrowersTest` fails with that rule.

**A test that proved nothing.** The first one passed without the fix. Just at the threshold, each move frees enough for the next. It now lets a neighbour store something first.

**Test.** `FullDisksTest.backlogThatHasFilledTheDisksPassesThroughItsDeadLetterQueue` got 0 of 853 messages without the fix.

**Cost.** Near a full disk, the largest tenant can take about a fifth of the room that was kept for smaller ones, or more with many targets.
