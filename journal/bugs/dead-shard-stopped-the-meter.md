# One dead shard stopped the `stored-mb` meter for all tenants

**Fixed.**

**Found by** an independent tester of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| 150 tenants had a queue on a shard with no majority. A tenant with nothing there was refused for 159 s after its purge, and another stored 75 times its quota. | Tenants are measured in turn, and each waited a second for that shard. | A shard that has stalled is not asked. The router keeps a call of its own there, to notice its return. |
| A tenant stayed full for as long as one of its queues, an empty one, was on such a shard. | A count with a gap cleared no mark. | A full tenant's silent part counts as it did last. |

**Tests.** Two of `StorageMeterTest` failed before, and the third holds that bytes on a dead shard still count. Both of the tester's scripts pass, with their controls.

**Cost.** The catalog's leader keeps a number for each part of a full tenant that holds messages. A leader that [has started since](new-leader-cleared-a-full-mark.md) has none, so from its second round a part that is still silent counts as empty.
A full tenant can then store its quota once more on the other shards, as one that was not yet full always could.
