# After `accept-loss catalog`, one tenant's queue could show another's messages

**Fixed.**

**Found by** an independent tester of [a fix](uncommitted-tail-outranked-the-copies.md), in 4 of 5 runs. The survivor's log held unanswered creations. The lost majority had created other queues, which no surviving copy had seen. That was on real processes, with a control that passed.

**Cause,** by reading. The best copy is at the fork's base, so the whole tail is kept, under revisions that the majority gave to other queues. A subject is a revision. The build before has this too.

**Fix.** [Two of them](../whose-queue-a-subject-is.md). A write that no copy confirms gets a new revision, and with that new subjects. And a shard records each subject's queue, and refuses any other.

**Tests.** `TailOfTheCatalogTest`, `QueueIdTest` and `OwnershipTest`. The simulator's seeds with an accepted loss end with such a fork.
