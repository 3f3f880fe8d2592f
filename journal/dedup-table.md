# The dedup table

**Decision.** Dedup keys are an append-only log in rows of 128, which expires from its front. Only an index of under 10 bytes a key stays in memory, and it is capped.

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

Keys expire in the order of their arrival, so the entries are a queue, stored in rows of 128. A checkpoint writes the new
rows and deletes the oldest. Expiry is moving one number, and never touches the index. The index is never rehashed: new entries
go to a new slice of it, and the old ones are probed too until their entries expire.

The subject and the use (append or mark) are folded into the 128-bit key by a one-to-one mix, and only 32 bits of time are kept.

Memory comes from confined arenas, so it is freed on expiry and not when the collector gets to it. Small pieces are on the heap,
so small simulated tables leak nothing.

## From 44 bytes a key to under 10
At first every entry was in memory as well: 36 bytes, and 8 for buckets. The window of 100,000 sends a second took 1,333 MB, and
that of 200,000 would not have fitted beside the heap of a default node.

| Option | Verdict |
|---|---|
| A 96-bit key, and narrower sequence and time | Reasoned about only. About 31 bytes, and a higher chance that two sends collide |
| Only a Bloom filter for each slice of time | Reasoned about only. A new key probes every slice, and a hit does not say which row to read |
| **A fingerprint and a position in memory, the entry in its row** | Chosen |

The checkpoints held every entry already, so the stored format did not change. Nearly every key is new, and the index says so
without a read. A match reads one row and compares the whole key and its time, so the promise is as exact as before. A resend
costs a read of the page database, which for a recent key is still in memory.

The first such index kept the chained buckets, at 8 to 12 bytes a key. That was a mistake for speed: each step along a chain is a
cache miss that waits for the one before, in each generation of buckets. On one busy queue it took 18% of the loop, at 64,424 messages a
second. `DedupSlice` probes linearly in slices whose misses overlap, and takes 5%, at 71,770 a second and 6 to 10 bytes a key (one run each,
on shared cores). The figures below are from the chained index.

One node took 200,000 sends a second for 550 s with default settings and refused none. With 63 million keys and 110 million messages
it peaked at 3,754 MB resident. Before, 55 million keys on a restarted, idle node had taken 4,828 MB.

## The cap
Dropping a key would break a promise, so the only way to bound the window is to refuse sends.

| Option | Verdict |
|---|---|
| A count of keys for each stream, judged at apply | Reasoned about only. Replicas agree, but one busy queue would be held to a 32nd of the node's memory, and nodes of different sizes need a replicated setting |
| Each replica judges at apply by its own memory | Replicas would diverge |
| **The proposer judges, and replicas tell it when they are short** | Chosen |

A node's streams share one `DedupBudget`, a fifth of its memory. Near the limit, an append is proposed as a probe, just as when a
disk is full: a resend still gets its original's answer, and a new key is refused. A replica applies whatever is committed, so it
can pass its limit by the sends under way. A crowded follower sends a notice every 250 ms, and the leader heeds one for 2 s. A notice
says how full the replica is, and the leader works out whom that stops.

At first the streams that held most stopped first, with every tenant on them. Now tenants share the budget by
[`FairShare`](the-catalogs-budget.md#sharing). A stored key does not say whose it is, and saying so would cost bytes for each. So each replica counts one
append in 64 for its owner, in periods of 45 s. The counts are lost at a restart. Dividing the memory in use among the counted keys would mend that for a flooder, but
would blame a quiet tenant that happened to be the first to send. So uncounted keys are nobody's, and a flooder gets a share of what is left.
Purges are counted apart and stop a sixteenth late: a tenant whose sends are refused can still purge, and a flood of purges stops only itself.

Under the first rule, three nodes with `memoryMb: 256` and no TLS were sent 25,000 small messages a second. They took about 2.5 million, in 100 s, and
then answered 503 and stayed up. Their peaks were 231 to 234 MB resident.

A sender at twice the limit is served for half of each window and refused for the other half. Pacing it would be kinder, and is
what a tenant's quota does.

## Details that are easy to get wrong
- **Rows must not depend on when saves happened.** So a row keeps its expired entries until all are,
  and expiry runs at each applied command, never at a save or on a timer. `DedupTableTest` compares
  the rows of a table that is saved and restarted at random with those of one that never is.
- **A quiet stream has no log time.** Its leader proposes a `Tick` every 10 to 20 s,
  and stops when no key is left. Lookups do not depend on that, since every command expires first.
- **The key is looked at before the seal, the fence and a full disk.** Refusing a retry of a stored
  message would tell its sender that it was not stored. When a disk is full, an append goes through
  the log without its body, so it still meets an uncommitted original. When Raft is too busy even for
  that, a stored key is answered after a barrier.
