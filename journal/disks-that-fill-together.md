# Disks that fill together

**Decision.** New queues are spread by count over all shards of usual weight. The catalog's leader foresees each shard's bytes from its growth, widens a deep queue by that, and trades replicas off a disk that is heading for full without waiting for calm.

## The problem

[On 27 machines](the-brief-on-27-machines.md#4-kb-bodies-again), a backlog of 4 KB bodies in 3,900 new queues filled one disk of 24 GB while the mean was 63%. A second run, of `f244538be`, filled three at a mean of 65%, and 9 million attempts got 503. No replica moved in it.

That run had metrics by shard. With `--zipf 0.5`, each should have held about 1 GB after 280 s.

| Shards | Held, GB |
|--:|---|
| 28 | Under 0.05 |
| 56 | 0.1 to 1.9 |
| 24 | 2.0 to 3.9 |

**So the skew was ours, and not the load's.** `ShardPicker` took the least of four shards, by queues times weight. Each already had 555 queues, so a tenth more weight counted as 55 queues, where the batch had 36 for each. The same light shards won every time.
Weights up to one and a half times the average now count as equal.

## Why nothing mended it

- Trades by weight need a cluster with no replica behind, and rest for a minute after any strain. Those hosts stole 0.1 to 4.9 of each machine's eight cores, and no trade ever began.
- They leave a node alone up to 110% of the mean, and until it has drifted by 10% more. At a mean of 70% that is 84%.
- A queue was widened once it had a quarter of its disks' room, and 30 to 60 s later.

## The options

A simulated cluster has the real nodes at a thousandth of the bytes: 27 disks of 24 MB, links of 150 KB/s, and 100 bodies of 4 KB a second. Its queues are spread evenly, but their skew is Zipf 1.0, so the first has 11% of all. It has no live traffic, and charges nothing for CPU. [The model](disks-that-fill-together.patch) takes some minutes. One run each, after 330 s, when the mean disk is 64 or 65% used:

| Design | Emptiest and fullest disk, % | Replicas moved | Failed sends |
|---|---|--:|--:|
| Before | 48, **90** | 10 | 134 |
| Shards' base weight 128 MB, for 1 GiB | 49, 86 | 0 | **539** |
| Widening by the outlook alone | 49, 86 | 0 | 0 |
| Relief alone, at 5% over the mean | 60, 74 | **583** | 0 |
| Both | 58, 70 | **547** | 2 |
| Widening alone, looked for at every survey † | 56, 74 | 10 | 2 |
| Both, with 15% for what is only foreseen † | 58, 70 | 89 | 0 |
| The same, another seed † | 59, 69 | 125 | 0 |
| **Both, with 25%** † | 57, **71** | **45** | 0 |

† These spread the sends evenly in time, where the others drew them at random. At this scale chance made a shard's rate over 10 s uncertain by a third, which is part of the 547. They also take a rate from a whole minute, and leave disks alone that hold under a quarter.

At a mean of 69%, the chosen row's fullest disk had 75%, and that of widening alone 81%.

**A wrong guess** was that the 1 GiB which `Weighing` adds to each shard hid the differences. Without it no replica moved either, so it stays.
**Widening is the cheaper cure,** since it copies nothing, while a move has every replica read all its bodies. So relief begins later than widening does. It is still needed for FIFO and dead-letter queues, for many queues of middling size, and for unequal disks.

A review found two ways to misjudge a disk's size, which is taken as what it holds plus its room. A node that is being filled keeps room for that, and so looked half as large. And log that waits to be freed comes and goes by gigabytes, so the largest size of the last minute counts.

## What it costs

- A queue that grows fast on small disks is widened for good after about 45 s. On disks of 1 TB that takes 600 MB a second.
- Relief copies shards while nodes are busy, with up to a third of the nodes in a trade. What that does to the tail was not measured here.

## What is left

- A trade needs room for the shard that comes back. So a disk that is full already gets no relief, and nor does any while a node is down.
- Relief stays within a cell. Cells are evened out by weights only.
- Busy nodes kept 2 to 5 GB of dead log, which is up to a fifth of such a disk. It goes when the disk is short of room, at about 85%, so a disk can read over 80% and be in no trouble. We left that.
