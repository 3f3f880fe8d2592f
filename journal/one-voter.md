# One voter takes no message

**Decision.** A stream with one voter stores no send and no moved message, unless the cluster has only ever had one node. All other writes go on.

## The problem

`accept-loss` makes the survivor the only voter. With the other two named as gone, it acknowledged sends on one disk until somebody replaced them, and `status` spoke only of nodes that were down.
The promise is a majority of the shard's replicas, and one of three is none.

## Options

| Option | Why not |
|---|---|
| Raft commits nothing without a second replica | The catalog must record the replacements, and a group must commit to add a learner. And workers could not drain the last copy, which is the best thing to do with it. |
| Count a learner's acknowledgement | A second rule for commits, on the hot path, to gain the 200 ms between catching up and voting. |
| Refuse at the shard's door | A send can wait in the backlog while the stream's loss is accepted. |
| Refuse as a full disk does | That path answers a retry from the dedup table, and so acknowledges an original that one disk holds. Its error would also mislead. |
| **The stream proposes no message, and its caller tries again** | Chosen. The gateway holds the send as through a failover, so a rebuild of a few seconds fails none. It needs no new answer that an older node could not read. |

A send pays for one comparison of a number that its leader reads anyway.

## Which writes

| Write | With one voter |
|---|---|
| A send, or its retry | Refused. |
| A moved message | Refused, since its source would then let go of three copies for one. |
| A receive, delete, purge or change of a queue | Done. If the disk is lost, the messages are lost with it. If a learner has them by then, that is a second accepted loss, which may undo recent deletes like the first. |
| A change of the catalog | Done. Every node keeps a copy. |

## A cluster that grows from one node

The rule first went by each shard's placement, and shards gained their second replica two at a time. So a node could be listed as active, vote in the catalog and lead some shards, while others acknowledged on one disk.
That lasted for the whole copy, and for good if the newcomer died or filled up. `join --start` had long said "has joined".

| Option | Sends during the copy | Verdict |
|---|---|---|
| Each shard goes by its own placement | Served | Built first. A cluster of two acknowledges on one disk, and no one moment ends that. |
| Hold sends from the registration on | None, from `join` until the directory is carried over, the node started and the backlog copied | An outage for following the manual. A mistyped `join` would stop a sound cluster. |
| Hold them from the newcomer's start on | None, for the whole copy | Shorter, but the deeper the backlog, the longer. The held sends would be no less safe than the day before. |
| Send new entries to the newcomer ahead of its snapshot | Served, on two disks | A log with a hole, which Raft cannot elect or recover from. |
| **A newcomer joins only when it has every shard, and then all at once** | Served | Chosen. |

Until that write the cluster has one node in every sense: the newcomer has no vote and no lead, its death stops nothing, and it is listed as `joining`. After it, no shard takes a send on one disk.
It needs no new stored form, since `joining` is read from the catalog's placement. `OnlyNode` has the invariant.

- **All copies begin at once,** as after a wipe. To keep to two at a time, the planner would have to store which had ended.
- **A shard that fits nowhere holds up the growth,** and `status` names it. Several newcomers share the shards, so small nodes can still join a large one.
- **An only node that drains** hands over to a single heir, again in one write, which leaves a cluster of one. With several heirs the cluster grows first, or its shards would lie on different single disks.
  So `join --replaces` now drains an only node before it starts the heir. It used to race the growth, after which the drain is refused.
- **A growth that 0.2.0 left half done** holds the sends of shards with one replica, once the catalog has two.

On real processes, one node with 64 shards and a backlog of 400 MB served 3,000 messages a second while a second joined. No attempt failed, and every check passed. The longest send took 1.2 s, as the 129 groups changed their voters.
When the second replaced the first it took 0.4 s. That is one run each, on shared cores with the data in memory. The old way was not timed.

**Tests.** `SoleVoterTest` and `ArrivalsOnOneDiskTest`. `secondNodeGetsNoVoteUntilItHasEveryShard` failed before.
