# A strict roll call

**Reversed** by [a later decision](proving-a-disk-current.md). The second table is also wrong about the last leader, which loses writes if it is the node that was cut off.

**Decision.** The roll call still ends without an absent voter. Each stricter rule closes a shard for good under a fault that [the manual](../docs/guarantees.md#the-fault-model) promises to serve through: "A shard serves again once two of its three replicas are back." The loss that they would prevent is [kept and reported](bugs/committed-entries-dropped-silently.md) instead.

**The problem.** A node on an old disk and a lagging one are a majority, and so are two that were named as gone. If the third is down, they serve without its acknowledged sends. Two tests in `RollCallTest` show that, and are expected to fail.

## What was built

[`strict-roll-call.patch`](strict-roll-call.patch) keeps the call open until every voter has answered, or one has vouched for the returning replica. `-Draft.voucher` says who may vouch: nobody; the last leader, if it has not restarted; or any voter whose own call is over. It is an experiment, and changes a message without a version.

The table gives the simulated time from the return to a confirmed read, as the mean and the worst of 100 seeds. It is `OrdinaryReturnsTest`, on one group of three. "Never" means that no seed served within 120 s, and no timer would end the wait.

| Fault | Today | Any running voter | The last leader | Nobody |
|---|---|---|---|---|
| One node restarts | 1 ms | 1 ms | 1 ms | 1 ms |
| All restart | 11 ms | 11 ms | 11 ms | 11 ms |
| A follower restarts beside a dead node | 336 / 760 ms | 336 / 760 ms | 336 / 760 ms | never |
| The leader restarts beside a dead node | 11 ms | 11 ms | never | never |
| It restarts beside a silent node | 5.0 s | 5.0 s | never | never |
| The leader dies while a follower is down, which then returns | 403 / 941 ms | 403 / 941 ms | never | never |
| The leader wakes after 30 s beside a dead node | 1.0 / 1.7 s | never | never | never |
| Two of three return from a power cut | 11 ms | never | never | never |

| Loss, on one seed | Today | Any running voter | The last leader | Nobody |
|---|---|---|---|---|
| An old disk starts with a node that was down | lost | prevented | prevented | prevented |
| An old disk meets a node that was cut off for 3 s | lost | lost | prevented | prevented |
| Two nodes start that were named as gone | they serve | prevented | prevented | prevented |

"Never" is worse than a wait. Replacing the dead node needs the shard's majority, so the only way on would be to accept a loss that has not happened.

## Why no rule lies between

The last row of the first table and the first and last rows of the second give the two nodes the same disks and the same messages. So any rule treats them alike.

A rule can be strict only where the return itself looks wrong, and there it already is. A replica whose files are copies votes only in an election that every voter joins. One that is empty or damaged, or of which any node has seen more, has no vote. What is left is a snapshot of a volume or a machine, which keeps its files' identity.

| Sign that was considered | Why not |
|---|---|
| The disk's last write is old | So it is after a long power cut. |
| The other voter lags | It need not: the old disk may be from the moment when that one stopped. |
| The node did not stop cleanly | Nor does it at a power cut, and a snapshot may be of a stopped node. |
| Wait 5 s for a voter that refuses its link, too | It helps only if that voter starts within those seconds, and delays every restart beside a dead node. |

**A wrong guess.** A voter that has run throughout seemed a safe voucher. If it was cut off, it knows nothing of what the other two did.
