# A check on busy cores

**A record.** The aim was 100,000 seeds, every planted bug, and every fault scenario at full size. Only the planted bugs were finished.
All three had about five of 16 shared cores for 80 minutes, at loads of 30 to 117. Nothing was lost or answered wrongly.

## Seeds

Each of the [ten families](../docs/internals/simulation.md) ran from 210,000 and from 710,000 into its million, which makes 20 shapes.

| Commit | Seeds | Failed |
|---|---|--:|
| `ce4584c3a` | 10,000: the first 500 of each shape | 25 |
| `1c0b8af64`, which has the first two fixes | 4,100: 200 of each shape from 1,000 further on, and 100 more from 3,211,200 | 1 |

| Seeds | One of them | Cause | Fix |
|--:|---|---|---|
| 21 | 8710002 | A former leader kept a fair queue's order of groups, and its charge, for ever. Only the sweeper drops it, and a follower did not visit such a view. | A follower visits every changed view that is charged. All 21 then pass. |
| 3 | 2710266 | The check of fairness counted receives whose leader did not have the message yet. | [In the check](tests-changed-after-failing.md#a-quiet-message-that-the-leader-did-not-have). A barrier would stop receives while the stream has no leader. |
| 1 | 710303 | A slow node kept a lead. Its wait between resignations had grown to 40 s in a spell that had ended 21 s before. | The wait ends once it has led the shard well for 10 s. Without any wait, a shard that slows every leader could go round. |
| 1 | 9711049 | The simulator's scrape did not replace a stale route. | [In the simulator](tests-changed-after-failing.md#a-count-that-kept-a-stale-route). |

The first failed 4% of its shape, groups with a hoarder, and no other shape checks for it. On these cores a seed with an accepted loss took about five times as long as a plain one.

## Planted bugs

Of the 116 on `ce4584c3a`, the simulator caught 51 and tests 64. To save time, sweeps stopped at the first or second failure.

- **`checkpoint-passes-synced-log` survived.** No random crash fell between the flush and the log's sync any more. `CrashTest` now aims at that moment, on an uneven disk.
- `lapsed-without-swap` and `refused-after-effect` passed 1,000 seeds. They now name the tests that catch them.

## Fault scenarios

Five of 38 ran, on `d8bddd4fb`. Full size needs idle cores: the four that failed were saturated, so they show only that the answers stay right.

| Scenario | Seed | Load | Verdict |
|---|--:|---|---|
| `lagging-candidate` | 527654 | 30 to 48 | Passed. |
| `random` | 180035 | 78 | A follower was 30,000 entries behind after 90 s. No violation. |
| `topics` | 711340 | 70 to 77 | The same with 10,000, before any fault. No violation. |
| `isolated-leader` | 944091 | 47 | 1,052 calls broke `KEEPS_SERVING`, while the nodes logged refusals for saturation. No other violation. |
| `rolling-upgrade` | 46830 | 43 to 117 | It took 23 minutes, and calls failed all three attempts. See below. |

`random` and `topics` later passed on 8 idle cores each, with a change to catch-up. They were not run there without it.

### A loss that was none

The upgrade's history broke four promises.

- **`NOTHING_LOST`, 18,336 times.** The last counts still held as many messages. Workers whose deletes had failed left leases of an hour, and two of those held up 18,262 messages of a FIFO queue.
- **`NOTHING_INVENTED`, `EXACT_COUNTS` and `FIFO_ORDER`,** on the two queues that take redrives. The starved client had resent five messages after their dedup window.
  [The checker did not follow the copies](tests-changed-after-failing.md#a-second-copy-that-moved-twice). With that mended, both queues pass on the same history.
