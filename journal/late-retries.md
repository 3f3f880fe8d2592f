# A late retry destroys nothing

**Decision.** The catalog notes each deletion, change of settings and removal of a tenant in the same write as the change, and a retry that finds its note does nothing.
A call that would destroy something, and cannot be told from a retry, is refused: for 60 s if it has no ID, and for 315 s under a
[doubtful one](implicit-dedup-keys.md). [Retries](../docs/apps/retries.md) has the rules as a user sees them.

## The problem
We had dropped both of SQS's 60-second lock-outs, since exact purges and fresh subjects seemed to make them needless. They also guard against retries.
On `ff4eea3`, with each SDK's real headers, a retried `DeleteQueue` deleted a re-created queue with its messages, and a purge retried with no ID took a newer message.
The manual listed the first as a difference from SQS. Going through every operation gave four more:

- A retried purge emptied a re-created queue, because its key covers the subject.
- A retried `SetQueueAttributes` undid a newer one. If it shortens retention, that destroys messages.
- A `RemoveTenant` that a proxy repeats removed a new tenant of that name.
- Our own repeat of a catalog write knew itself by comparing settings, which fails when another change lands in between.

These four were found by reading. Each but the last now has a test of its own.

## Every operation

| Operation | A second attempt | What keeps it safe |
|---|---|---|
| `SendMessage`, and its batch | Would store twice | [A dedup key](implicit-dedup-keys.md) |
| `ReceiveMessage` | Would leave a claim hidden; a false match gives one job to two workers | [Replay](retried-receives.md), under a unique ID only |
| `DeleteMessage`, and its batch | Succeeds | The record keeps the winning receipt, which names one claim |
| `ChangeMessageVisibility`, and its batch | Sets the timeout again, from a later moment | The receipt. A first attempt that arrives after the worker's *next* change can still undo that, as in SQS. The message stays, with one valid receipt. |
| `PurgeQueue` | Would take newer messages | Its mark, or the lock-out; the note of a deleted name |
| `CreateQueue` | Gives the same URL. After a newer deletion it makes an empty queue, and after a newer change it may answer `QueueNameExists`. | It destroys nothing, so it is not noted. Creating 60,000 queues would push out the notes that matter. |
| `DeleteQueue` | Would delete the name's next queue | A note, also when it found no queue; or the lock-out. A marked retry in doubt that finds no queue succeeds, if an earlier attempt may have found one. It used to get 503 until its SDK gave up. |
| `SetQueueAttributes` | Would undo a newer change | A note. In doubt it is made again, unless it shortens retention. |
| `TagQueue`, `UntagQueue`, `AddPermission`, `RemovePermission` | Would undo a newer change, or be refused for its own label | A note. In doubt it is made again, as in SQS. |
| `StartMessageMoveTask` | Would start a second task; a false match starts none | The task's ID, under a unique ID only. Moving destroys nothing. |
| `CancelMessageMoveTask` | Cancels the same task | Its handle names one task of one subject |
| The eight SQS calls that read, and the admin calls that read, verify or back up | Nothing | |
| `RemoveTenant` | Would remove the name's next tenant | A note, or the lock-out |
| `CreateTenant` | `TenantExists`. The first key's secret is lost with the answer. | It destroys nothing |
| `SuspendTenant`, `ResumeTenant`, `SetQuotas`, `DrainNode`, `UndrainNode` | Sets the same state, over any newer one | No data depends on it |
| `CreateKey`, `RotateKey`, `CreateAdminKey` | Leaves a spare key whose secret nobody has | An expiry only ever comes earlier |
| `ExpireOtherAdminKeys` | Also expires a key made in between | The key that asks stays valid |
| `RevokeKey` | Would find no key, and a marked retry gets 503 for such a refusal, however often it is made | A note. In doubt it succeeds, since the key is gone either way. So does a `RemoveTenant` that finds no tenant. |
| `AddNode`, `RemoveNode` | Is rejected, or succeeds with no change | IDs are never reused, and an address is not taken twice |
| `RestoreCatalog` | Creates again what was deleted in between, empty | It deletes nothing |
| `AcceptLoss` | Is rejected once the shard has a majority | |

No SDK makes admin calls and `tideq` never repeats one, so only a proxy can retry those, and it does not mark its retries.
A script that does mark one gets 503 where the first attempt's effect is in the way: for `CreateTenant`, a `RotateKey` with no grace, and `AcceptLoss`. We left that, as the only true answer.
A refusal would say that the call did nothing. A success would have to repeat a secret, to anyone who replays the request, or to name survivors that no node remembers.

## Where to remember a change
These were reasoned about, not measured against each other.

| Option | Outcome |
|---|---|
| Refuse `CreateQueue` for 60 s after a deletion, as SQS does | Holds up every client, although most can be told apart exactly, and breaks programs that follow our manual. boto3's last attempt can come after 251 s. |
| A mark in the queue's own dedup table | It is budgeted and expires by itself, but is not atomic with the catalog's write, and dies with the queue. |
| Recent IDs in the queue's entry | Serves settings, but a deletion must outlive the entry. |
| A catalog row for each call, which a chore removes | Twice the writes, and clients can grow it. A budget would have to refuse deletions. |
| 1,024 rows of 64 notes, picked by the call's hash (chosen) | Under 2 MB for ever, with no chore and no refusal. A change writes one row more, of 2 KB at most, and a deletion two. |

A full row drops the oldest note of the account with the most there, so a flood pushes out its own. Notes also go after half an hour.
Without that every row would fill with one old note from each of 64 accounts, and any account's second note would displace its first.

**The lock-out compares the two requests' signed times.** A retry comes from the same client, so no node's clock takes part, and a jump of one changes nothing.
A proxy's replay has the original's time, and is refused for as long as its signature lasts. A purge's lock-out is in the stream, on log time, because purges must work without the catalog.

**With no ID we refuse the second deletion, not the creation between them,** which is plainly a new call. A deletion with no ID that found nothing leaves no
note, or "delete if it exists, create, delete" would be refused, which SQS allows.

**A doubtful purge is refused, where a doubtful send is matched.** Matching would acknowledge a forked worker's purge that did nothing. Unlike a send, a purge can afford an error.
The refusal is stored under the request, or the router's late copy of it could land just after the lock-out and purge what its client was told is kept.
In a wide queue the first part decides alone, before the others are asked.

**A purge after a re-creation** could be judged exactly, by looking for its key on each earlier queue of that name. That makes a healthy queue's purge depend on
other shards. We refuse instead, if the name was deleted lately and the request may be older than that.

## A send under way while its queue is created again
The manual had it as an edge that such a send can reach both queues. There are two cases.

- **The node routes one request twice.** The old queue stores it, the answer is lost, the repeat is told that its route is stale, and the gateway looks the name up again.
  That is a wrong answer: one request, two messages. A request that may have reached one queue now never goes on to another, and its outcome is unknown.
- **The client retries.** That is not wrong. The new queue is promised to inherit no dedup ID, so that an application which empties a queue this way can send its orders again.
  The first copy was destroyed by a deletion that was asked for, and whether a worker had it first cannot be known. To drop the retry could lose an acknowledged message.

## Why 100,000 clean seeds missed it
The simulator never repeated a deletion: after a lost answer it gave up the name, so that its own check could not fail. It repeated purges, but always under a perfect ID,
and it has no gateway, where IDs are read. The fault harness retried deletions, but waited for the answer before it created the queue again.
Both modelled the client that the design assumed. The simulator now repeats deletions on the name's next queue, and has clients with shared IDs and with none.

| Planted bug | Caught by |
|---|---|
| `delete-retry-unnoted` | The simulator, in 11 of 16 seeds |
| `forks-merged`, `shared-id-still-trusted`, `purge-without-lock-out` | The simulator, each in 10 of 34 seeds. One seed in four has such clients. |
| `every-id-trusted`, `scope-change-forgets-keys`, `purge-retry-hits-successor` | `RetriesTest` |
| `send-reaches-successor` | The gateway's `RepeatedCallTest` |
| `change-retry-undoes-newer` | `RetriedChangeTest` |

The first form of `delete-retry-unnoted` survived, and rightly: it dropped the note from the deletion's write, and the next step, finding none, wrote it.
