# Catching up under changing leaders

**Decision.** A snapshot's pull goes on from the replica that began it, whoever leads. The replica that lags tells every member which entries to keep.

## The problem

[With two billion messages](two-billion-on-27-machines.md), one shard's index took 40 s to pull, and its leader changed more often than that. One node pulled a snapshot three times and never caught up. There were two causes.

1. A leader dropped its frozen pages when its term ended, so each successor began anew.
2. Only the leader kept the log after the snapshot. So a change of leader also undid a snapshot that had just been installed, and a long catch-up from the log.

## Options

| Option | Verdict |
|---|---|
| Move no lead while a pull is under way | It covers only voluntary moves. Most of those were elections, and an ejected leader must be free to go. |
| Have every replica freeze the same entry, so that any can go on | It survives a donor's death, but needs a new kind of entry, and holds old pages on two nodes. |
| The leader passes its pin on in heartbeats | A new leader cannot tell whether the pin that it inherits is still of use. It would keep the log for each replica that merely waits its turn. |
| **The former leader serves on, and the laggard asks for the log** | Chosen. One new message, from version 9, and nothing is stored. |

## Why it is safe

A snapshot is committed, so plain Raft could take it from anybody. But here a majority can forget entries, and a replica must then [diverge](../docs/internals/lost-data.md#diverged-replicas), and not mix two pasts.
So the former leader answers only once it has applied an entry of the present term. And the puller takes its chunks only once the new leader's lineage reaches the snapshot. A new era voids both.

If the new leader's log does not follow on from the snapshot, the pull begins anew at once. A donor that is silent is waited for as long as its pages took to come, up to 10 s. That at most doubles the time which a dead one costs.

## Results

In `SnapshotTest` a pull of 9 s meets a new leader every 2 s, with a window of 16 entries. It used never to end, and now takes one snapshot.

On three real processes, with two shards of 18 million messages and 3,500 live ones a second, a node was down for 130 s. As it pulled, a leader was paused for 1.5 s every 10 s.
One shard went through six terms, and the node installed the snapshot that it had begun, 40 s after its start. The earlier build was not run so.
Two wipes of that cluster took 32 and 48 s to the votes, and 168 and 201 s to the last body. In the one that was watched, the donors' loops were late by over 100 ms once, and nobody was deposed.

The first version lost the pin on the third replica. The laggard's wish was a heartbeat older than what all were known to hold, and so seemed to come too late.

Left: the step after the pages, which walks the index and took 13 to 17 s for 18 million messages, still begins again in each term. It keeps the bodies that it has fetched.
