# Sharing the open files

**Today.** The client port gets three quarters of the process's limit, and connections to the peer port that have not shown the secret get a sixteenth.
A port stops accepting at its share. A little below it, each new connection closes an old one: first one that never carried a signed call.

## The problem

Connections were bounded by memory alone, at about 210,000 by default. The shipped unit file allows a million files, so that bound came first there, and
nowhere else. With a limit of 4,096, idle connections took every file, storage failed to open one, and all three nodes stopped. No key was needed.

The simulator has no sockets. The harness raised its own limit to the most allowed before it started nodes, and `retry-storm` was sized to fit under it.

## Options

| Option | Why not, or why |
|---|---|
| Storage retries when it is out of files | The crowd takes each freed file first, and RocksDB opens its own. |
| Count in the gateway only | A file is taken at `accept`, up to 1,024 a turn and before any loop sees it. TLS newcomers then wait up to 4 s uncounted. |
| Stop accepting at the share, and nothing more | Safe, but idle connections then lock everyone out for ten minutes. |
| **Both: stop at the share, and evict a little below it** | The gap, a sixteenth of the share and at most 1,024, holds those on their way in or out. |

These were reasoned about. Only the last was built.

## Who gives way

1. Connections without a signed call, in any state but being served. Sparing those that are in mid-request would let one byte buy 10 s.
2. Idle signed ones.
3. A call that has lasted over a second, of the tenant with the most connections among 64 looked at. The default quota of 200,000 connections is above
   most limits, so one tenant's long polls could otherwise fill the node.

Every connection is unsigned until its first call is read. With a strict order, on a node full of old idle connections, each new client would oust the one before.
So unsigned ones are spared while they are under a sixteenth of the signed.

Each loop chooses among its own, which went wrong when a flood made the node add a thread. That thread had no unsigned connections yet, and closed the signed ones that had just
moved to it. `hostile-clients` failed so in 3 of 36 runs, and in the one that we traced the thread came within 0.2 s of the cut call. Now a loop with under half as many unsigned connections as another takes
the room at once, and has that one give it back. The budget is overdrawn meanwhile, by at most half of that loop's unsigned connections. A first limit of a sixteenth of the budget
left 1 failure in 72 runs, which we put down to hundreds of idle connections moving at once. Without it 132 runs passed, in a build that also logged closes.
The simulator has no connections or threads; `ConnectionLimitTest` has both stories.

Links that have shown the secret are not counted. A cap of an eighth, 2,500 of 20,000 files, would be too few for the catalog's leader in a cluster of 1,000 nodes,
and only members can open them. They and storage share the rest, which nothing checks: RocksDB keeps a file open for each 16 MB of pages.

## Evidence

With a limit of 4,096 and 4,196 idle connections to each node, no node stopped and 30 of 30 sends succeeded. `hostile-clients` does the same to both ports at a limit
of 1,024. Version 0.1.0 fails it with `Too many open files` and an exit.
