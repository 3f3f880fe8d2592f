# One voter takes no message

**Decision.** A stream with one voter stores no send and no moved message, unless its placement has only one replica. All other writes go on.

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

To refuse from the moment that a second node is *registered* would stop every send until that node had been started, and had copied the backlog. Those sends are no less safe than the day before.
So the rule goes by the shard's placement, which gains its second replica when that has caught up, and never shrinks. That needs no new stored state. `status` says that the shard is short of voters from the registration on.

**Tests.** `SoleVoterTest` and `ArrivalsOnOneDiskTest`.
