# A founder took a joined node's old data for its own, and `join` admitted a node that it could not create

**Fixed.** Where two nodes' directories are alike, [neither starts until it is adopted](../unmarked-data.md). The rest of this page is older than that rule.

**Found by** an independent review of [the check of data directories](foreign-data-directory.md), by reading. We then showed both on real processes.

| | Cause | Fix |
|---|---|---|
| A founder started on a joined node's directory with no `owner` file | Sightings of the starting node were excused if every founder was among them, as in a copy of another node's data. A joined node has seen every founder. | Every member in the directory's own copy of the catalog must be among them. |
| `join` into a folder with data used up an ID, and left a member that never runs | Only `node.yaml` was looked for before the cluster was told. | The check that a node's creation makes is made first. |

**A directory that has never seen the starting node** is judged by its replicas. It is refused if they are just those that its own copy of the catalog gives to a member that it has never seen, and not the starting node's.
We did not refuse on a mere difference from the starting node's: a node's own data differs so during a move, and must open. `DataOwnershipTest.unmarkedDataThatHasNeverSeenTheStartingNodeIsRefused` failed before.

**What cannot be told.** Formats 1 and 2 never write down the node's own ID. Take nodes 4 and 5, which have the same shards or none, and have not met. Their directories can differ in random IDs alone.
Node 4 must start on its own, and so it starts on the other's.

**With no checkpoint, or in mid-move.** The sightings, the catalog's copy and the replicas are now read up to the end of the log. A replica is made only after the copy has placed it, so the three agree there.
A directory is also refused if it has a shard that the starting node can never have had, and a member that it has never seen can have had them all. That holds however far a move has got. A shard that has ever moved proves nothing.
In `DataOwnershipTest`, `unmarkedDataWithNoCheckpointIsRefused...` and `unmarkedDataInMidMoveIsRefused...` failed before. They make those states from the kept directories, and were not run with an earlier release's process.

**Wrong guess.** The old test of "no checkpoint" removed `pages/`. Such a directory is set aside whole, so nothing of it is used, as `unmarkedDataWithoutPagesIsSetAside` shows.

`unmarkedDataOfAFounderThatHasMetNobodyIsRefused`, a case that cannot be told, is expected to fail. Peers that have seen the starting node then find its runs forgotten, and rebuild it as after a rollback.

**Tests.** `WrongDirectoryTest`. Both failed before. It deletes the `owner` file of a directory of this build, since the kept old directories have no joined node.

**Cost.** The first start on an older directory reads the log after its checkpoint twice.
