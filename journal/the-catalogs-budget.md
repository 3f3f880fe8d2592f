# The catalog's budget

**Decision.** A write that makes a tenant hold more is judged at apply, in bytes, against the smallest node's budget, which the write carries.
Tenants share the budget by `FairShare`. [Budgets](../docs/internals/budgets.md#the-catalog) has the figures. Those below are from before the budget [was cut](dividing-the-heap.md).

## The problem

The quota counted queues, 200,000 a tenant, and a queue may have 77 KB of tags. With default settings 13,041 such queues ran two of three nodes out of their
2 GB heap, and one died again at each of three restarts. At `memoryMb: 256` plain queues did the same, at 41,911. The catalog is on every node, so all die together.

The simulator could not see it. Its nodes share one large heap, nothing counted bytes, and no client ever made more than a few queues with one short tag.
It looked for wrong answers, and a missing limit gives none. Now a second tenant fills the catalog in some seeds. With the rule taken out, 12 of 53 seeds fail.

## Where to judge

Only the last was built; the others were reasoned about.

| Option | Verdict |
|---|---|
| Lower limits on tags | SQS allows them, and plain queues kill too |
| A quota of bytes for each tenant | 3,000 quotas that are each safe are too small for the one tenant with 60,000 queues |
| The gateway judges by its copy, as for the quota of queues | Creations that race pass it, by all that every node has under way |
| Each replica judges by its own memory | Replicas would diverge |
| **The write carries the limit and the prices, and is judged at apply** | Exact under races. A replay decides as before, even under a build with other prices |

The proposer must know the smallest node. The leader's survey would forget a node that is down, so each node writes its budget into the catalog.

Phases, versions and subjects cost nothing. If the encoded size were charged, settling a creation would grow the entry by a few bytes, and could be refused for ever.

**A refusal must hold for every copy of the write.** A write is repeated until it is answered, so a late copy could arrive after a deletion had made room.
Each refusal therefore marks a key for its owner, and an older write of that owner must be made anew. That also lets a repeated write be refused for certain. Without
it, twelve racing creations got "may or may not have taken effect" where they should have been told of the limit.

## Sharing

A tenant cannot be made to give queues back, so the rule must leave room before it knows who will come.

| Rule (calculated) | One tenant alone | Free after ten greedy ones in turn |
|---|---|---|
| Equal parts for 3,000 tenants | 0.03% | 99.7% |
| Hold at most twice what is free | 67% | 0.002% |
| **Hold at most 16 times the square of what is free** | 78% | 0.9% |

## The prices

30,000 queues of 1,500 tenants, after a short load, took 66 MB of live heap on a node with a replica of every shard: 2.2 KB each, caches included. By the histogram
about a third was the catalog's. That gave 768 bytes an entry and 1,280 a part. An eighth of the memory would not hold the 10,000 queues that a 256 MB node was known to serve, so small nodes give a quarter.

With those prices, three 256 MB nodes refused one tenant at 12,728 queues, each with a message that had been received. The live heap was 43 of 80 MB, and the load generator then made
1,000 queues for other tenants and passed its checks. Default nodes refused the largest tags at 5,312 queues.

## Starting on what 0.1.0 died of

That data fills the heap, so the new build must hold it in much less. Each row is one run on three nodes, with data made by 0.1.0.

| Data | Change | Live heap after the start | Then |
|---|---|---|---|
| 13,041 queues with the largest tags | The replica keeps entries in its pages, not on the heap beside the node's copy; tags stay encoded | 1,085 of 2,048 MB | A wiped node refilled. The tenant was removed, and another could create queues 26 s later. |
| 41,911 plain queues | The same | 76 of 80 MB | Two nodes died when the tenant was removed. |
| The same | An empty queue's view is dropped at the start, until it is used | 41 to 45 of 80 MB | The tenant was removed, and another could create queues 102 s later. |

We had guessed that the second copy was the whole problem. For plain queues, removing it made little difference. Not tried: a node that died of queues which all hold a message.
Those keep their views, so it may need a larger `memoryMb` until they are deleted.

A test then found another way not to start. A default node took 500 queues with the largest tags in a few seconds, was stopped, and died at its start with 256 MB. The same data
had loaded when it was written slowly. The difference was the log since the last checkpoint, whose replay holds its pages on the heap. An orderly stop now ends with a checkpoint.

Leaving tags on disk altogether would be better still. But pages belong to one loop, while any loop reads the tables and every change rewrites the whole entry.

## The size of messages

The simulated network carried any size, so a row too large for a snapshot's chunk went unseen. Its real limit of 16 MB is out of a seed's reach, so the simulator scales
one to each run's batch size. A snapshot in one chunk, and a feed without pages, each then fail 12 of 52 seeds. The limit cannot find a row that grows by a few bytes a message: a seed has too few messages.
