# Queues that an earlier release had salvaged stayed broken after the upgrade

**Fixed.** `FormerSalvage` marks every queue of such a shard as one that may hold delays and arrivals. A dead letter with no source name goes to its queue's only source on that shard. With several there, nothing stored says which was which, so the task fails and needs a `DestinationArn`. `FormerSalvageTest` opens a cluster that the real 0.1.0 salvaged. What follows is the record from before.

Then: open, and it has no test yet.

**Found by** an independent tester of upgrades, from both releases. `GetMessage` called listed dead letters gone, messages with a delay of 900 s came after a minute, and a redrive failed with `NonExistentQueue`. That was on real processes, with a control that passed.

**Cause,** by reading. Only a new salvage writes `delaysFrom`, `arrivalsFrom` and `heirs`, and nothing repairs old data.

**What a fix needs.** Find delays and arrivals without those marks. Such a change was begun, and not finished.
