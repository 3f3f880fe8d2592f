# Expired keys kept their room

**Decision.** RocksDB compacts a file at once if it has 32,768 deletions in a row.

## The problem

Three nodes held 36 million messages of 16 bytes in two shards. Fifteen minutes after the fill, and beside live traffic, one still had 1.1 GB of pages. A replica that had been rebuilt from it had 0.3.
The rest were the fill's expired dedup keys. A row of 128 keys takes 3.6 KB and its deletion 20 bytes, so the deletions never outgrew their level, and never came down to the rows.
[With 222 million on a node](two-billion-on-27-machines.md) that is up to 5 GB, and a snapshot's first scan must pass them all.

## Options

| Option | Verdict |
|---|---|
| Compact files by age | Each checkpoint's file spans all keys, so all pages would be rewritten in each period. Not built. |
| Compact after 8,192 deletions in a row | It costs the main job something: see below. |
| **After 32,768** | That is 4 million keys, or 117 MB, which a shard may keep. At the peak a shard takes 50 minutes to delete as many. |

One cluster had node 1 without the rule and the others with it, so all three stored the same. It took 20 million messages in two shards, and then 5,000 a second of the main job, with bodies of 256 bytes.

| | Without | With 8,192 |
|---|--:|--:|
| Pages before the keys expire, MB | 647 | 646 |
| Two minutes later | 490 | 319; 319 |
| Five minutes later | 370 | 268; 265 |
| Compaction in the next seven minutes: MB written, and seconds of CPU | 367; 3.0 | 522, 531; 4.0 |

Here the old setting got its room back by itself, five minutes later. A second for 2.1 million messages is 0.5 µs on each replica, which is why the threshold was raised.
