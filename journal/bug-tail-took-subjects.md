# After `accept-loss catalog`, one tenant's queue could show another's messages

**Open,** and it has no test yet.

**Found by** an independent tester of [a fix](bug-uncommitted-tail-outranked-the-copies.md), in 4 of 5 runs. The survivor's log held unanswered creations. The lost majority had created other queues, which no surviving copy had seen. That was on real processes, with a control that passed.

**Cause,** by reading. The best copy is at the fork's base, so the whole tail is kept, under revisions that the majority gave to other queues. A subject is a revision. The build before has this too.

**What a fix needs.** Drop the queues that were created after the best copy's revision, or give them new subjects.
