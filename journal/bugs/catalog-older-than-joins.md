# `accept-loss catalog` took a copy that was older than the joins

**Fixed.** If neither a running node nor the operator's cluster file knows of the joined nodes, the command still goes ahead, but they keep their data.

**Found by** an independent tester of the operator's tools, after it had been seen once. A founder was down while three nodes joined. The other two founders lost their disks, and the joined nodes were down.
The command went ahead with the stale founder's copy. When the joined nodes started, they dropped their sound replicas.

**Cause.** The command waits for [every node](empty-catalog-reopened.md), but took the list of nodes from the copy that it was about to trust.

**Fix.** The node that takes the command asks each node in sight whom it has heard of, and surveys those too, until no new one turns up. Each must answer or be named as gone.
The command line also refuses if its cluster file has a node that the catalog's copy lacks.

**Wrong guess.** By reading, it was enough to count the nodes that had called since the start. In the tester's case none had.

**Tests.** `CopyOlderThanJoinsTest.aSilentNodeThatOnlyOneOtherHasHeardOfMustBeStartedOrNamed` and `GrownClusterTest.catalogIsNotRestoredFromACopyThatLacksANodeOfTheClusterFile` failed before.
In `BrokenRestorationTest` the surveys had come to use up the messages after which the donor dies, so it always died before the command was answered. Each case now also runs counted from that answer.

**Cost.** A new order between nodes, and one more round of questions. A node that was removed without this cluster file must be named as gone.

**What no node can know.** A founder stops. In one history nothing else happens, and in the other a node joins. Then the other founders are wiped, and the joined node is down.
Every running node has the same disk and hears the same messages in both, so it must go on in both or in neither. To rule that out, a join would have to wait for every node, and no dead one could be replaced.
A test demanded that refusal, and so could never pass. `ForgottenNodeTest` replaces it.

**Second fix.** The forgotten node can know, since its own copy lists it and a later catalog does not. It gets no changes from that catalog, and stops. [The manual](../../docs/operations/recovery.md#a-node-that-the-catalog-has-forgotten) has the way back.

The first idea was only to drop no replica while the node's copy lacks the node. That keeps the replicas, but by then the reload has overwritten the copy, which is the only record of the newer placement, queues and keys.
So the check comes before the first page. Letting the node in again was not built: its shards have two histories by then, and nothing merges those.
