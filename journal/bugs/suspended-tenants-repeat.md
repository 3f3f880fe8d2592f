# A suspended tenant's unmarked repeat is refused though it took effect

**Fixed** for a call with an invocation ID. With no ID it is a [limit](../../docs/guarantees.md#retries). A numbered retry gets 503, as it should.

**Found by** a review of the manual, which called all of it a limit and had no proof.

**Cause.** The gateway refused a suspended tenant just after it had checked the signature, before any action could [look for a trace](refusal-after-unmarked-attempt.md).
The repeat has no effect, so nothing is lost or undone. But its 403 says that the call did nothing, and an application that believes it may send the job again once the tenant is resumed.

## The two histories

| The call has | One history | The other | Can a node tell? |
|---|---|---|---|
| No ID | A send is stored, and its answer is lost. The tenant is suspended. A proxy repeats the send. | A send is stored and answered. A second, equal one is signed in that second, and held up until after the suspension. | No. Every node gets the same bytes at the same times, and only the second may be refused. |
| An ID | The same | The first copy is lost on its way, or the second send has another ID. | Yes. The signature can still be checked, and the shard has the key only in the first. |

So there is no proof for a call with an ID.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Answer 503 to every call of a suspended tenant that may write | It is complete, and a few lines. But the manual promises `AccessDenied`. SDKs would retry each call, so suspending a flood would multiply its calls, and a balancer that counts 5xx would take sound nodes from other tenants. |
| Do so only for requests that were signed before the suspension | A client's clock may be 15 minutes ahead, so either some repeats are missed, or it is the first option for 15 minutes. |
| Look for every call's trace | Deletes, changes of visibility, purges and move tasks would each need a new call to their shard that only looks. |
| **Sends and changes of the catalog look for their traces, and other writes get 503** | Chosen, for 2,115 s after the suspension. Those look-ups were there. A tenant that can receive nothing soon has nothing to delete. |

**Receives** at first kept their 403, so that workers would learn why they were idle. They now ask each part for their attempt's claim, with the call that a wide queue's retry already had, and get 503 only if there is one or a part is silent.
A doubtful ID names no attempt, since a fork's new receive is the same bytes. A claim that has been replaced or ended leaves no trace, like a first copy that never came.

### Claims that the index lacks

That call went by the index for replays, which drops a claim after five minutes and takes none past its tenant's share of memory. The message's record still names the attempt, so a node can tell, and the 403 was a wrong answer.

| Option | Why not |
|---|---|
| Index claims for 35 minutes | Every tenant's abandoned leases would be charged seven times as long, and the share would still leave some out. |
| 503 whenever the index is incomplete | A suspended tenant deletes nothing, so after five minutes that is every busy queue, and its workers would not learn why they are idle. |
| **Read the records that the index may lack** | Chosen. The index keeps one more number: the last message that it left out. |

Only a suspension's search reads them, since a wide queue's retry wants the part that can replay. It reads at most 4,096, and a queue with more gets 503. Its mark is a stamp with no order, so a node of 0.2.0 answers from its index, and nothing is gated.
The first test of age passed without the fix: a queue's newest 64 claims are never indexed, and always found.

**Cost.** Meanwhile each send with an ID asks its shard, 8 at a time on a loop, and those past 256 in line get 503. A node that starts cannot tell a suspension's age, and begins the count again.

**Tests.** `RefusedRepeatTest.anUnmarkedRepeatOfAStoredSendIsNotRefusedForItsTenantsSuspension` failed before, and those after it cover the other actions. `SendToDeletedQueueTest` has the cluster's side and the old claim, and `QueueMemoryTest` the spent share.
