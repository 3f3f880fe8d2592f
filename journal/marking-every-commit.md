# Marking every commit

**Decision.** A write is still answered as soon as two disks have it. To answer only once two disks also say that it is committed closes [the last silent loss](bugs/committed-entries-dropped-silently.md) of its kind, but slows every write, and as built lets a slow follower hold the others back.

**The problem.** Nodes 1 and 2 commit a send while node 3 is away. Node 1 dies at once, and node 2 goes back to an old disk. Node 1 returns with an entry that nothing shows to be committed, and gives it up.
The three disks are then as if node 1 had died before it sent that entry to anyone, which an ordinary power cut brings about. So a rule that keeps the entry makes a replica diverge after power cuts. Only a write before the answer can tell the two apart.

## The two histories

Node 1 leads, node 3 is away, and node 2 has a snapshot taken. Node 1 then syncs an entry, and sends it to node 2.

| | A: an acknowledged send is lost | B: nothing is lost |
|---|---|---|
| The entry | Reaches node 2, which syncs it and says so. Node 1 answers the client. | Never arrives. |
| Then | Both lose power, before node 1's next sync. | Both lose power. |
| Node 2's disk | Goes back to the snapshot | Is as it was at the snapshot |
| Then | An operator vouches for node 2. It elects a leader with node 3, and node 1 returns. | The same |

All three disks are the same byte for byte, the power cuts have emptied every memory, and no other node has heard a frame. Only the client knows. In B node 1 must give the entry up, or each power cut could end in a diverged replica.

So the two differ only if something that outlasts a power cut learns of the commit before the client does. That is a sync or a further machine in the path of each write, as below.
Two cheaper ideas narrow the case and cannot close it. Commit indexes in the machine's mark would outlast a killed process, but no power cut. A `CommitMark` right behind the answer would shrink 0.3 s to one sync, for up to twice the syncs while a member is away.

## What was built

In [`marking-every-commit.patch`](marking-every-commit.patch) a leader applies an entry once every voter has it, or else once a majority has synced a `CommitMark` for it. It gives the last voter 2 ms before it asks for marks. `witnessKeepsAnEntryThatWasCommittedAsItDied` then passed on all of ten seeds.

The table has the mean simulated time of a write, from 1,000 in a row on each of ten seeds of `Trio`. Nothing was measured on real nodes.

| The third replica | Today | With marks |
|---|--:|--:|
| Is healthy | 0.97 ms | 1.17 ms |
| Is down | 1.07 ms | 2.11 ms |
| Has a stalled disk | 1.07 ms | 2.12 ms |
| Is 3 ms further away | 1.07 ms | 3.98 ms |

Three stories of `CatchUpTest` failed. Beside a much slower follower, 430 writes were refused where none may be. A distant follower stayed some 3,400 entries behind on 8 seeds of 10. We did not trace why.
Four stories with scripted peers failed too, whose peers write no marks.

## A second attempt

For 0.4.1 the patch was brought up to date, behind version 10. The known bug's test passed again, and the same three stories failed, with the same figures.

Two of them come from the design. A commit that needs marks takes two round trips, so the same budget for pending entries carries half as many writes. Both passed on all ten seeds once that budget was doubled, as an experiment.
So one slow or absent replica would halve what a shard can take over long links, which is what those stories forbid. The third, of the distant follower, is still not traced.

The loss itself would remain, and only its report be gained. Since [witnesses pass no disk](witnesses-only-refute.md), it also takes a wrong `vouch`, `diskNeverGoesBack`, a machine restored with its memory, or one that is returned to within 5 minutes. The patch stays out.
