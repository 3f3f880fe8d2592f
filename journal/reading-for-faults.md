# Reading the new data path for faults

**Decision.** Code that the simulator does not run is read by someone who did not write it, and each suspicion becomes a test before it is fixed.
Reading the changes after `0a5289b` found four faults. None loses or doubles a message.

| Fault | Fix | Why the simulator missed it |
|---|---|---|
| A client that hung up while its 503 was held cancelled another client's receive, of any tenant. The refused call still had the task of its action, which had gone back to the pool. | A call that will be refused drops the task. Planted as `refused-call-cancels-another`. | It has no gateway. |
| A paced visibility change kept the ID of its arrival. If a later one had passed it, the shard took it for a copy and handed it back. By the code, 8,192 such repeats in a minute get the next refused. | A call gets its ID when it is first sent, in one place. | A repeat breaks no promise. |
| A turn's claims and deletes share one command. From 2 KB on that counted as bulk data, so a log that was backed up refused receives and deletes along with sends. | Only a group that keeps bodies has bulk data. | Its few clients seldom fill such a command in one turn. |
| A call whose client had gone before it started was logged as a shard without a majority, and counted toward `status` and the alerts. | It ends as a cancelled call does. | It has no gateway. |

For the third, a higher threshold would only have moved the fault to a higher rate. The state's commands stay bounded by its buffer of unapplied entries.

## Suspected, and not found

| Suspicion | How it was tried |
|---|---|
| Reads and writes past Netty lose or mix bytes | Six processes for 25 s against three nodes, in plain text and under TLS. They pipelined, wrote in pieces of 7 bytes to 1 MB, read through 4 KB buffers, and left 5,326 times in mid-request or before the answer, in both protocols. All 37,691 acknowledged messages came back intact. This showed the fourth fault. |
| Data of 0.1.0 does not open whole | It wrote a standard, a wide and a FIFO queue, with a message in flight in each. After the upgrade, bodies, IDs, order, receipts and dedup keys held. |
| Bodies stored with their escapes change on the way | The same run sent bodies of up to 1 MiB with escapes, and smaller ones through a dead-letter queue. |

The cached clock, `shard delete-lost`, the warm-up, late applying, hand-overs and snapshots in steps were only read.
