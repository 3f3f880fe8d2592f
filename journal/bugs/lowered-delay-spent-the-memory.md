# One FIFO receive after a lowered delay spent its tenant's memory

**Fixed.** It came with [the fix for delays that held every group](fifo-delay-held-every-group.md), and no release had it.

**Found by** an independent test of that fix. A queue's delay was lowered while 40,000 groups had a delayed message, and each then got another. After one receive, the tenant's other queues
answered `OverLimit` on a node of 256 MB, and a free group's message was not delivered. With more memory and 150,000 groups, the receive got 503 after 11 s.

**Cause.** Every visible message behind the delay made a group of about 200 bytes, also if that group's oldest was delayed. And the delayed messages were read again for every 128 such groups.

| Option | Verdict |
|---|---|
| A set of the groups that have a delayed message | One pass, but a single redriven message behind 15 minutes of delayed ones would cost memory for all their groups. Not built. |
| **A table of the visible messages' groups, a stretch at a time** | Taken. It takes 32 bytes a group while the search lasts, and a 64th of the memory for queues at most. |

**Fix.** One pass finds the oldest message of all a stretch's groups. Past 128 groups, one whose oldest is delayed leaves only a bit in 1 KB of hashes. When a message of such a group is gone, the search goes round again.
It first ends the round that it is in, so that neither old nor new messages starve.

**What went wrong first.** The hashes stayed charged after the last delay had ended, which `ViewTest` caught. With no delayed group kept at all, a receive was no longer filled from one group, which `FifoQueueTest` caught.

**What remains.** The passes still grow with the square of the groups, divided by a stretch's size in place of 128. With millions of such groups, receives can get 503 until the search is through; that was not measured.
A group with a visible, a delayed and another visible message is still kept, and the search still waits while its tenant is past its share.

**Test.** `QueueMemoryTest.fifoGroupsBehindTheirOwnDelaysTakeLittleMemoryOrTime`. Before the fix its first case got nothing, and its second took 11.7 simulated seconds. Both now take under one.

**Since then** [a new search](../sifting-behind-delays.md) has replaced this one.
