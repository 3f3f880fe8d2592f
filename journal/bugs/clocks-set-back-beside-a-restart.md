# Clocks that were set back beside a restart of all nodes made a dedup ID look younger

**Fixed,** from format 10 on idle shards too: see the end. It follows [two ages for a dedup ID](../two-ages-for-a-dedup-id.md).

**Found by** `bin/faults --small --seed 783557 random`, which broke `KEEPS_SERVING` in both runs that ended: 25 and 10 times. One clock went back 129 s, all nodes restarted, and half a minute later a second went back 78 s.
From that second on, resends of IDs from before the restart got 503.

**Cause.** Across a restart of all nodes, a key's greatest age was the middle wall clock now, less the one in its reading. That took every set-back since for a shorter outage, also one that running nodes had watched.
If it exceeded the outage, the age was "unknown", and so came the 503s. **If it did not, the key looked younger, and a new send under an expired ID got 200 and the old message's ID.** The manual allowed that only for clocks that are set back while all nodes are down.
On three real nodes, a stop of 200 s and two clocks that went back 150 s, before it or after it, each dropped a send 320 s after the first. With no clock set, that send got 503.

**Fix.** The shard's later readings already tell of it, so nothing new is stored. The time of day now is at least what any reading of this count makes it. And what both middle clocks lost between the first and last reading of an ended count is added.
Both only raise the greatest age, so neither can drop a send.

| Option | Why not |
|---|---|
| Excuse the 503 in the checker, as "a jump across a restart" | No clock jumped across it, and the dropped send would have stayed. |
| Trust only the count's first reading | It often has two clocks, of which one may be the wrong one. |

**Cost.** If most clocks go forward and back again after a restart of all, IDs from before it stay in doubt for their five minutes. So they do if most go back before it and are right after it.

**What is left.** A reading is logged only with a dedup ID. In each pair the logs and all clocks are the same, once the shard's leader has restarted.

| The ID has expired | It has not |
|---|---|
| Its shard is idle. Most clocks go back 150 s, and all nodes stop for 200 s. | No clock moves, and all nodes stop for 50 s. |
| All stop for 200 s, and most clocks go back 150 s before the shard's next dedup ID. | The same |

Nodes that have run since could tell the second apart, by the wall clocks that they saw at their start. We did not build that.

**Tests.** In `ReusedDedupIdTest`, `clocksThatAreSetBackAfterARestartDoNotShortenIt` and `norDoThoseThatWereSetBackBeforeIt` failed before: one case of each by a 503, and one by a dropped send.
With the fix, both real runs kept the resend's ID and gave the new send 503, and simulated seeds 1 to 500 passed.
Seed 783557 passed when run for 260 s, so as to reach the second jump on a busy machine. Its faults then lay further apart, so that shows less.

## Idle shards, in format 10

Both pairs above were told apart after all. Each second, the leader of a stream with keys logs a reading if the clocks have parted from log time, and so also just after a start.

That alone would not have done: a reading replaced the one before it if no key lay between them, which drops just the reading that shows a set-back. Applying changes, so it took a new kind of entry, and waits for finalizing.

`norDoThoseThatAreSetBackWhileItsShardIsIdle` shows both. A known bug went with it: `oneWrongClockOfTwoDoesNotLengthenTheRestartOfAnIdleShard` passes.

**A test's history was corrected.** `norDoThoseThatWereSetBackBeforeIt` means clocks that stay behind through the restart. A simulated start set them right, so it set them back a second time, and the old build happened not to look in between. The new one does, and rightly refuses: that history is also one of a longer stop. The simulated clocks now stay where they were set.

**Left.** Clocks that go back while no majority runs, or in the second before. **Cost.** One entry for each step of the clocks, and a timer a second on each replica of a stream.
