# Sifting the messages behind a FIFO delay

**Decision.** The search keeps a verdict for each message, in sets of numbers, and nothing for a group. Its tables belong to the node, and a receive waits for one whole round of it.

## The problem

A visible message behind [another group's delay](bugs/fifo-delay-held-every-group.md) must be delivered, and one behind its own group's must not. The first search for them failed three independent tests:
[one](bugs/lowered-delay-spent-the-memory.md), [two](bugs/idle-fifo-queues-kept-their-tables.md), [three](bugs/deletes-restarted-the-fifo-search.md). They had two causes between them.

- What the search learned, it stored as groups and tables, at the tenant's cost, until some later receive used them.
- A receive could be empty only when the search had nothing left to do, which in a changing queue is never.

## Options

| Option | Verdict |
|---|---|
| Treat delayed messages as members of their groups | The least code, but about 200 bytes for each delayed group. Not built. |
| A compact table of all delayed groups | At 8 bytes each, 600,000 fill a small node's share, by arithmetic. It would need a second mechanism past that. Not built. |
| A link from each message to its group's previous one, in the stream | No search at all, but a new stored form, a look-up in every FIFO send, and no help until an upgrade is finalized. Not built. |
| **A bit for each message: held or cleared** | Taken. Whether a delay holds a message depends on no receive or delete, and a cleared one stays so. |

## What ends each cause

A cleared message joins its group by the same path as any other, when a receive wants it. A pass that outlasts a turn drives itself, and borrows one of the node's two tables until it ends. So no table is ever idle, and the sweeper has no part in it.

The sieve notes just which delayed messages hold others, and only the end of one of those calls for a new round. A receive waits for the first round that began after its barrier. `SieveWaits` carries that moment over to its next attempt.

## Cost, and what remains

- The tables take up to 4 MB of heap on a node of 256 MB, and 8 MB on a large one, beside the tenants' shares.
- A round still reads the delayed tags once for each table of groups: about 200,000 on a small node, and twice that on a large one. With millions of groups behind their own delays, two rounds may outlast a call. That was not measured.
- While such delays keep ending and receives find too little, rounds follow each other, at 8,192 tags a turn.
- `FifoQueueTest.aDelayHoldsUpItsOwnGroupAlone` demanded that a receive be filled from one group across 20,000 waiting others. The manual promises that only up to 128, and it held only because the old search kept 128 groups, which was the bug.
  The test now drains the others first, checks that the held message is not among them, and then demands the same batch.

## Tests

`DelaySieveTest` ends delays and removes messages at random amid passes of two steps a turn, and judges every receive. It passed 200 seeds, and `QueueModelTest` 400.
