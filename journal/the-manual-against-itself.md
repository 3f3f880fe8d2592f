# The manual against itself, and against the requirements

**Decision.** Where two pages disagree, the text follows the code. A promise is not weakened to fit it: if the system is at fault, that is a bug, and goes into the [known issues](../README.md#known-issues).

An independent review of 0.3.0's manual listed 12 contradictions, and 13 places where it promises less than the project's requirements. Each was read again against the text and the code of `b6318af3`. Only rows 3 and 8 were run, and both are bugs.

| # | The finding | Verdict |
|--:|---|---|
| | **Two pages disagreed** | |
| 1 | Each call is synced on two of three, but one voter takes receives and deletes. | Mended. The README says a majority, which is normally two of three. A send needs two disks in any case. |
| 2 | A refused retry gets 503, but `PurgeQueueInProgress` and `QueueDeletedRecently` stay 4xx. | Mended. The promise names both, since they say that the call has had its effect. A purge that may not have been made [now gets 503](bugs/purge-in-progress-but-none-made.md). |
| 3 | A refused call has done nothing, but a receive that cannot decrypt can count. | **[An open bug](bugs/failed-receive-voided-a-receipt.md).** |
| 4 | A purge with no ID is new after a minute, or after 315 s. | Mended. Both pages give both times, as `AttemptTag` has them. |
| 5 | Two intact disks lose nothing, but one old snapshot can lose sends. | A [known issue](bugs/committed-entries-dropped-silently.md). Recovery now warns of it. |
| 6 | Existing queues work without the catalog, but not amid a deletion or a shorter retention. | A [known issue](bugs/cut-off-deletion.md). Recovery now names it. |
| 7 | Each subscriber gets its copy, but copies expire, and a queue can deny its topic. | Mended. The promise names the policy and the retention. Copies that wait for a deleted queue [now reach their dead-letter queue](bugs/waiting-copies-dropped.md). |
| 8 | `KEEPS_SERVING` has five exceptions, but a mass expiry is a sixth. | **[An open bug](bugs/mass-expiry-behind-a-long-delay.md).** |
| 9 | A retried receive gets its messages, but may miss them in a wide queue. | [Fixed](bugs/deposed-leader-denied-a-claim.md). What the page still names is a repeat that does not say so, beside a part that is down. |
| 10 | A moving message counts in its source, or in both queues. | Mended. Both pages say its source, which [first asks the target](bugs/deleted-letter-shown-by-source.md). [So do metrics](bugs/metrics-counted-a-moved-message.md). |
| 11 | A queue chooses its key, but a copy has its topic's. | Mended. A message keeps the key of the queue or topic that it was sent to, and both pages say so. |
| 12 | Encryption works unchanged, but `KmsMasterKeyId` takes only an alias. | Mended. Only SQS-managed encryption is said to work unchanged. |
| | **Less than the requirements** | |
| 13 | Never duplicated, but some retries and exports double. | [Exports](bugs/interrupted-export-doubled.md) are fixed, and the retry of a doubtful ID now gets 503. A send that is [held for over 5 minutes](bugs/held-past-its-key.md) is a known issue. One with [no ID](bugs/retries-that-no-header-tells.md), and [suspensions of all machines](suspended-machines.md), are limits. |
| 14 | Saved once acknowledged, but two sends under one doubtful ID were stored as one. | [Fixed](bugs/two-sends-one-stored.md), once the upgrade is finalized. |
| 15 | A majority of three, but a cluster may have one node. | No fault. That node is its majority, and a cluster that has had two [never goes back to one disk](one-voter.md). |
| 16 | Survives any minority crash, but not one old snapshot. | A rollback is no crash. It is the known issue of row 5, and what it loses is now kept and reported. |
| 17 | One message for a dedup ID, but a queue that is created again forgets them. | No fault. That is another queue, and to answer with the old ID would store nothing. |
| 18 | No job with two workers, but one that outlasts its timeout runs twice. | A limit. A slow worker looks like a dead one, and only one receipt is valid. |
| 19 | Gone stays gone, but not after an accepted loss or a cold copy. | Outside the fault model: a majority's data is gone, and an operator chooses to go on. |
| 20 | Exact counts, but moves, wide queues and shards' gauges. | Moves are row 10. Parts are counted in turn, which `EXACT_COUNTS` allows. The gauges answer no call, and say how old they may be. |
| 21 | Other shards keep serving, but for five cases. | [A deletion or shorter retention](bugs/cut-off-deletion.md), [a topic's shard](bugs/failed-deletion-closed-a-subscriber.md) and [a former shard](bugs/purge-needs-the-former-shard.md) are known issues. [Wide queues](bugs/widened-queue-needs-all-shards.md) now serve in part. What is left of them, [moving messages](bugs/deleted-letter-shown-by-source.md#why-some-count-must-wait) and [recovered shards](bugs/loss-beside-an-outage.md) wait where any answer could be wrong. |
| 22 | 150,000 messages a second, but no speed is promised. | Stands. That rate was [held for ten minutes](../docs/performance/separate-machines.md), and the goals for latency were missed. |
| 23 | 2 billion messages, but memory and disk are extrapolated. | Stands. The deepest backlog on 27 machines was 840 million, of 64 bytes. |
| 24 | 100,000 clients resend, but short timeouts prolong an overload. | `retry-storm` has that many. Its needless elections are a [known issue](bugs/starved-machines.md). |
| 25 | Nothing on 3,000 tenants, the key-value store, 50 million swept messages or 1,000 machines. | The first three are in [performance](../docs/performance/one-machine.md), [the state store](../docs/internals/state-store.md) and `cleanup-race`. 1,000 nodes ran [only on an earlier build](separate-machines.md), and in simulation. |
