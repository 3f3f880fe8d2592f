# The dedup table

## Problem
At 100,000 sends a second a node of a three-node cluster holds 31.5 million keys. They are replicated
state, so they must be in every checkpoint and snapshot, the same on every replica, and expire by log
time exactly. A pause to rehash would hold up every shard on the loop. A simulation opens thousands
of tables and closes none.

## Options
| Option | Verdict |
|---|---|
| A row per key in RocksDB | Measured together with a row per message: three times the CPU, before any expiry. See [index-pages-against-rows.md](index-pages-against-rows.md) |
| Open addressing, with deletion | Reasoned about only. Every expiry is a random write, growth is a rehash, and a checkpoint has no small dirty part |
| A table per slice of time | Reasoned about only. Expiry is free, but a new key, the usual case, probes every slice |
| **An append-only log of entries, with chained buckets** | Chosen |

Keys expire in the order of their arrival, so the entries are a queue. A checkpoint writes the new
rows of 128 entries and deletes the oldest. A bucket names its newest entry, each entry names the one
before, and a chain ends at the first number that has expired. So expiry is moving one number and
freeing blocks, and never touches the index.

Up to 32,768 entries the index is simply rebuilt. Above that, new entries go to a new array of
buckets and the old one is probed too until its entries expire. Growing by generations from the very
start would have meant some eight probes per append during the first window.

The subject and the use (append or mark) are folded into the 128-bit key by a one-to-one mix, and only
32 bits of time are kept. That makes an entry 36 bytes, link included, where it would be 48.

Blocks come from confined arenas, so they are freed on expiry and not when the collector gets to it.
The first four blocks and small bucket arrays are on the heap, so small simulated tables leak nothing.

## Figures
From the 40-million-message runs of `StreamBenchmark`, on a busy machine. The full window takes
1,333 MB of memory, 44 bytes a key, and 793 MB of checkpoints. Loading it on one thread took 3.3 to
5.8 s in six runs; a node's shards are spread over its loops. An append costs about 1 µs more with
the window full than with 4 million keys. Cache misses are the likely cause, but that was not profiled.

## Details that are easy to get wrong
- **Rows must not depend on when saves happened.** So a row keeps its expired entries until all are,
  and expiry runs at each applied command, never at a save or on a timer. `DedupTableTest` compares
  the rows of a table that is saved and restarted at random with those of one that never is.
- **A quiet stream has no log time.** Its leader proposes a `Tick` when keys have been due for 30 s,
  and stops when none is left. Lookups do not depend on that, since every command expires first.
- **The key is looked at before the seal, the fence and a full disk.** Refusing a retry of a stored
  message would tell its sender that it was not stored. When a disk is full, an append goes through
  the log without its body, so it still meets an uncommitted original. When Raft is too busy even for
  that, a stored key is answered after a barrier.

## Limit
The window's memory follows the send rate and has no cap, since dropping a key would break a promise.
A node limited to 256 MB must be given a load to match: 10,000 sends a second need about 140 MB.
