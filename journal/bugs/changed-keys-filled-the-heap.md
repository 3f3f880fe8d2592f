# While the backup's store was down, changed keys filled the heap

**Fixed.**

**Found by** a tester (a model), on nodes of 256 MB with 32 shards. With the store away, sends fell from 20,000 a second to a few hundred. 670,000 noted keys took 55 MB of a heap of 88.

**Cause.** A leader notes the keys that it writes, so that a cut uploads only those rows. Each group could note 65,536, under no share of the node's memory, and only a cut forgot them. No cut begins while the store is down.

**Fix.** They have a share, of 1 MB on the smallest node and 16 MB on a default one. Half is divided among the groups, and half is lent, so a busy group cannot push out a quiet one. A group that runs out forgets its keys, and its next cut stores all its rows, as after an election.
The heap had no slack left for a new share, so it came from the pools of spare buffers.

Not chosen: borrowing from the entries that Raft keeps for lagging peers, which would turn an outage of the store into snapshots. Nor a table on disk, which would add a write for each changed row.

**Test.** `TapTest`. In one rerun of the tester's case all 1.9 million sends were through in under three minutes, none failed, and 28 MB of the heap were live.

**Cost.** A small node stores a group's rows whole from about 5,000 changed rows between two cuts, where it took 65,536. On a default node one group can still note about 80,000, but not all at once.
