# State records in pages

**Decision.** Records lie in pages of 32 keys, which are now [read and changed in place](state-writes-in-place.md).

## Problem
A finished record stays for five minutes, so that a repeated delete can be told from a stale receipt. At 100,000 messages a
second that is 30 million records on each of three nodes, each written twice and retired once. The library evaluation had
measured 12 µs a message for a RocksDB row per step, before any seek, and 90 ms for an unbounded seek over tombstones.

## Options
Only the last was built; the others were reasoned about.

| Option | Why not |
|---|---|
| A heap object per record | 30 million long-lived objects, each of which survives several young collections |
| A RocksDB row per record | The 12 µs above, on each of three replicas |
| An off-heap hash table | Needs a checkpoint format of its own, and a scan by key needs a second structure |
| **Pages of 32 neighbouring keys, one byte array each** | Chosen |

A page has the same form in memory and in the checkpoint, so saving it is a `put` and loading it a `get`. 32 keys rather than 64 because of the Zipf tail: most dirty pages hold one changed record, so the bytes
written at a checkpoint grow with the page size, while the hot queues fill whole pages at any size.

Each space keeps the set of its pages' numbers. So no read looks for a page that is not there, and no scan opens
a RocksDB iterator.

## Runs, not a Roaring bitmap
The design asked for a floor and a compressed bitmap of retired keys. Replicas are compared by hashing their pages, so equal
sets need equal bytes. A Roaring bitmap's bytes can depend on its history (which container type it chose, and when it was last
optimised). A sorted map of runs has one encoding, and keys retire nearly in order, so it has about one run per stuck message.

That last guess was wrong for FIFO queues, and runs are now kept only while they are few: [paging retired keys](paging-retired-keys.md).

## Numbers
`StateStoreBenchmark`, on a busy machine: 4.9 to 8.3 µs for create, swap and retire on all three replicas, with Raft and the
simulated log included (11.6 µs in the first, cold round).

## A wrong guess
The first interface handed the engine a copy of the retired keys as a bitmap. That grows with every message that a queue has
ever had. It became `nextRetired`, which walks the runs.
