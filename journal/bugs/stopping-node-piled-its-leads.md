# A stopping node left nearly every lead to one peer

**Fixed.**

**Found by** `StallsTest`, whose *rolling restart* began to fail after an unrelated change to the clocks. It had passed by its seed. Seeds 1 to 12 of the code before gave slowest calls of 108 to 261 ms, and only two were within the bound of 150.

**Cause.** The next node stops as soon as the last is ready, and so is still taking its leads back. A returning node declines its own shards, so the stopping one gave those to the third node too. With five leads of six, that one was saturated, and the last hand-over's several steps each waited for a long turn.

**Fix.** A node that stops gives a lead to the shard's preferred node, if that is level, even though it declines.

| Seeds 1 to 10 | Slowest call, ms |
|---|--:|
| A stopping node prefers any peer that declines | 74 to 117 |
| **It prefers the shard's own node** | 78 to 117 |

The first would also favour a node that declines because it is slow, for every shard. To put several seeds under a looser bound was proposed too, and would have hidden this.

**Cost.** A cold or ejected node can get its own leads early, if a peer is stopped although `can-stop` says to wait. That was not timed on real processes.
