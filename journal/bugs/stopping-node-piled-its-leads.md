# A stopping node left nearly every lead to one peer

**Fixed.**

**Found by** `StallsTest`, whose *rolling restart* began to fail after an unrelated change to the clocks. It had passed by its seed. Seeds 1 to 12 of the code before gave slowest calls of 108 to 261 ms, and only two were within the bound of 150.

**Cause.** The next node stops as soon as the last is ready, and so is still taking its leads back. A returning node declines its own shards, so the stopping one gave those to the third node too. With five leads of six, that one was saturated, and the last hand-over's several steps each waited for a long turn.

**Fix.** A node that stops gives a lead to the shard's preferred node, even though that declines, if it is level and has been fit for another of the stopping loop's shards. A cold, ejected or stopping node declines all, and so gets none.

| Option | Slowest call, ms | |
|---|--:|---|
| A stopping node prefers any peer that declines | 74 to 117 | Ten seeds. It would favour a slow node. |
| It prefers the shard's own node, if level | 78 to 117 | Ten seeds. A cold node got leads, which `HomecomingTest` forbids. |
| A returning node takes its own leads once it has been given another's | 74 to 183 | Ten seeds. That came too late in two, and `HomecomingTest` failed. |
| **It prefers the shard's own node, if that takes others' leads** | 69 to 121 | Twelve seeds |

To put several seeds under a looser bound was proposed too, and would have hidden this.

**Cost.** None in the simulator. It was not timed on real processes.
