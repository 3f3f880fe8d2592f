# Rolling upgrades: a version that spreads by greeting

**Decision.** Each node keeps the cluster's version in its identity file and says it in every greeting. Messages pass only between nodes with the
same version on disk, and a node that is greeted with a later one records it first. `upgrade finalize` checks the members and raises one node.
There is no row in the catalog and no second phase. [Versions](../docs/internals/versions.md) has the rules.

## The problem

Each of the three upgrades so far needed every node stopped, because the builds refused each other's links. And a mere start stamped the
directory with the new format, so a node could not go back even if it had never rejoined. Nearly every change of 0.3.0 needs a new form of entry or frame, and 0.2.0 dies on an unknown one,
and again at each restart. So the question was what makes it safe for a node to write the first new byte.

## Options

| Option | Why not |
|---|---|
| Negotiate on each link | Relays and replication pass bytes on unread, so a new entry reaches an old node through a new one. |
| Two phases and a catalog row: every member raises its format, and then the catalog records the version. This was the plan. | The row needs the catalog's majority. If that is lost between the phases, no node can go back, and the new build may not yet write the forms that its recovery needs. That state would need a recovery of its own, in the old forms. |
| Two phases, with no catalog: "prepared" on disk, then "active" by a second order | On paper this needs the first order to carry the list of members, so that a prepared node closes its links to all others. Otherwise a node that was declared gone, but is alive and old, is sent new entries by a member that has missed the second order. Then a restart makes the second order needless, since every link is greeted anew. Which is the next row. |
| **One durable number, and greet again** | Chosen. |

None but the last was built. It came out at about 80 lines because the links could already demand a new greeting (`Meeting.isStale`), for nodes
that come back with an old disk. The simulator's network uses the same greeter, so it tests the real code.

What follows from the one invariant:

- No crash leaves a finalization half done. Either some node has 7 on disk, and all follow when they meet it, or nothing has happened. `UpgradeTest` cuts the power of all nodes at 40 moments.
- It needs no majority. So `accept-loss` can simply be refused until the cluster is finalized, and the old recovery need not be kept.
- A node that was down, an empty disk and a joining node need no case of their own. They start on 6, and their first greeting raises them.

A joining node must be formatted as 6, not 7. Formatting it as a founder is would have finalized the whole cluster at its first greeting.

## What it costs

Finalizing ends every link once, and the batch that is under way on each is dropped. A call that was in one is sent again after a second. On three nodes
with 2,000 messages a second, on a machine that was busy with other work, the slowest send took 1,052 ms, p99.9 was 33 ms, and no attempt failed (one run). We accept that once for each upgrade.
A second phase would avoid it.

A message costs nothing more: each batch compares two more numbers.

## What cannot be done

0.2.0 exits on a directory of version 7. But on a directory that was never raised (a node that was down, or an empty disk) it only logs that the protocols differ, and stays unready.
The one way to make it exit from outside is to tell it that it has been removed. It records that for good, and advises making a new node, so that would harm a node that only needs the new build.
