# Tests that passed by their seed

**Decision.** When a simulated test fails after an unrelated change, run it on some dozens of seeds, on the last release and on today's build, before touching either side. That tells a regression from a bug that was always there.

Witnesses' calls and a new way to allocate segments shifted every seed's course, and five tests failed. None was a regression. Three showed old bugs.

| Test | Seeds that fail on `641eee0c` | Before the fix | After | What it was |
|---|--:|--:|--:|---|
| A long delay through twenty failovers | 5 of 12 | Its own | 0 of 12 | [Each failover lost a heartbeat](long-delays.md) |
| No call is refused in a rolling restart | 7 of 30 | 11 of 30 | 0 of 30 | A route took its shard for dead once two replicas' links had been lost within 500 ms, though the first was back. A loss now counts only if it came while calls were waiting. |
| A comparison outlasts a hand-over | 15 of 30 | 19 of 30 | 0 of 30 | `shard verify` began again if the lead moved amid it, but refused if its survey fell into the hand-over. That is now one of its three tries. |
| A shard ends a suspended tenant's poll | 0 of 30 | 11 of 30 | 0 of 30 | The test was wrong: see below |
| A queue whose deletion was lost gets publishes | | Its own | | Its publishes were possible resends, which [a recovered topic now refuses](missing-evidence.md). They are first attempts now. |

**The price of the second fix.** Calls that come to an idle shard just after both followers died are now rationed only once the route probes, after 200 ms. We reasoned that, and did not measure it.

**The poll looked like a regression,** and we first sought it in the new path of a claim. The test gave a suspension 50 ms to reach the shard, but a follower of the catalog learns of a commit only with a heartbeat.
It had passed because its send opened a new link, whose greeting carried the news. Witnesses now open that link earlier. With the link opened beforehand, `641eee0c` fails 5 seeds of 8.
The test now waits for every node, as `tenant suspend` does, and sends at once.
