# Dividing the heap

**Decision.** `NodeMemory` gives every structure on the heap a share, and a test holds their sum under nine tenths of the heap at every size. [Budgets](../docs/internals/budgets.md#memory) has the table.
A node whose memory is lowered keeps its old heap as a ceiling until its data is seen to fit.

## The problem

Each budget had been chosen by itself, as a fraction of `memoryMb`, in the file that used it. By arithmetic they came to over twice the default heap.
The largest were hidden in limits for each shard: 48 MB of bodies on each of 32 shards is 1.5 GB. Moves had no budget, and neither had a queue's first long poll.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A larger heap | The main job already peaks at 3.5 of 4 GB resident. Only small nodes got more, 88 MB for 80. |
| One pool that all structures draw on | The catalog and leases cannot be taken back, so they would starve calls for good. Every layer would also meet at one counter. |
| Refusing by the heap's measured use | Late, blind to who caused it, and beyond the simulator. |
| The same fractions at every size | A small node needs 27% for the catalog, and a default one 16%. |
| **A table for two sizes, and a straight line between** | If both columns fit, all between do. |

Calls and bodies are not divided evenly: a default shard would get 2,048 calls, too few for a storm of retries. Each has an own part and borrows the rest, and
only borrowing touches a shared counter. Raft's unapplied entries are divided evenly, which cut a default shard from 8 MB to 3.

The first long poll is paid for in the catalog, with the queue's part: 256 bytes on each replica, an estimate. Charging it as it begins would put a map's update on every receive.

It has a price. One tenant gets about 113,000 queues where it had 200,000, and a node 111,000 connections where it had 210,000. Caches are about half as large. We have not timed the main job with them.

## What the sum missed

We then filled a real node: 256 MB, 32 shards, three tenants. One run of each build.

| Step | Live heap, of 88 MB |
|---|--:|
| Idle | 13 |
| Queues with a message each, until all three tenants are refused: 10,300 | 28 |
| FIFO groups in flight, until all are refused | 37 |
| 1,800 connections | 39 |
| 150 clients send and receive messages of 60 KB and 1 MB | **Out of heap in 8 s** |
| The same for 30 s, after the fix | At most 53, in 14 samples |

A heap dump showed about 30 MB held by decoders. Each shard reuses several, and each still pointed at the last array that it had borrowed. No table of budgets lists such a thing,
and the simulator's messages are too small to show it. They now let go after each use, and `SmallNodeTest` sends a large message through each of 64 shards.

That run peaked at 322 MB resident, which is over `memoryMb`. The excess is off the heap, and we have not traced it. An idle node also takes nearly all of the 14 MB that the table leaves over.

## Starting with less memory

A killed node replays its newest log, and holds the changed pages until the replay ends. Their size follows the old memory. So does the catalog's.

| Option | Verdict |
|---|---|
| Checkpoints during the replay | A replay would have to pause, and a group be cut in its midst. It does nothing for the catalog. |
| Refuse to start | A node must start on what it has stored. |
| **Keep the old heap as a ceiling** | Covers both. The process may pass `memoryMb` meanwhile, and says so. |

The ceiling falls at an orderly stop, since there is then nothing to replay, and a full collection, which gives the true size, pauses no client.

We also tried data that 0.1.0 died of at 256 MB: 41,082 queues that each hold a message, on one node. This build started on it in under 4 s, with 67 MB live, and served.
The next start had the plain 88 MB, and served too. It then began to remove the tenant, and was still running 30 s later.

## What is left

A deleted queue's marker stays on disk for ever. It [takes no heap, and is charged to its tenant](markers-of-deleted-queues.md).

## A ceiling that did not fall

On a busy machine an orderly stop sometimes kept the old ceiling. We guessed that its checkpoint had missed its 5 s, but in 16 runs under load every stop took under half a second.
They measured 48 to 53 MB of live data in 14 runs, 60 in one and 89 in another, against a limit of 66. The 38 MB more are the size of the checkpoint's own pages: it told the stopping thread
that it was durable before the groups' loops had let go of them. It now waits for each loop. We put the 60 down to dead objects that the serial collector leaves in place
in three of four full collections, which was not verified. A node now collects up to four times before it keeps its ceiling.

Two more causes were read in the code, and not seen. The port opened before the handler of SIGTERM was in place, so a node that had just said that it was ready could end with no orderly stop.
And the checkpoint now has 15 s.
