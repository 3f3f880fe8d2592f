# A founder took a joined node's old data for its own, and `join` admitted a node that it could not create

**Fixed in part.** It is open for a directory that this release has never started.

**Found by** an independent review of [the check of data directories](bug-foreign-data-directory.md), by reading. We then showed both on real processes.

| | Cause | Fix |
|---|---|---|
| A founder started on a joined node's directory with no `owner` file | Sightings of the starting node were excused if every founder was among them, as in a copy of another node's data. A joined node has seen every founder. | Every member in the directory's own copy of the catalog must be among them. |
| `join` into a folder with data used up an ID, and left a member that never runs | Only `node.yaml` was looked for before the cluster was told. | The check that a node's creation makes is made first. |

A directory of format 1 or 2 that has never seen the starting node still cannot be judged. `DataOwnershipTest.unmarkedDataThatHasNeverSeenTheStartingNodeIsRefused` is expected to fail.

**Tests.** `WrongDirectoryTest`. Both failed before. It deletes the `owner` file of a directory of this build, since the kept old directories have no joined node.

**Cost.** None.
