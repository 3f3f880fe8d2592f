# The last checks of 0.3.0

**A record.** The aim was 100,000 clean seeds, every planted bug caught and every scenario passed, all on one build. It was missed by the seeds.
The code was frozen at `7741486f`. One seed then found [a fault in `accept-loss`](toward-100000-seeds.md#a-majority-that-would-not-vote), whose fix is `70b254e1`. There was no time to begin everything again.

| Check | Build | Result |
|---|---|---|
| The simulator, over 20 shapes | 22,660 seeds of `7741486f`, the rest of `70b254e1` | 100,000 seeds ran. These failed: 803337, 1804227, 5300381. Only 5300381 is fixed. |
| Planted bugs | `7741486f` | All 117 were caught: 52 by the simulator, and 65 by tests. |
| The scenarios at full size | `7741486f` | All 38 passed, each in one run with a new seed, in 54 minutes on 16 cores. |
| [The independent check](the-last-independent-check.md) | `70b254e1` | No violation in 200,347 attempts, through an upgrade and 30 other faults and steps. It excused 79 resends with no ID, 19 refusals that the manual states, and 16 cases in which no creation had been acknowledged. |
| Scripts of earlier bugs, and their controls | `70b254e1` | 100 of 103 pass, some as [replaced](tests-changed-after-failing.md). The other three show [stated limits](../docs/guarantees.md#where-the-promises-end). The two of overload were left out. |
| A fresh clone, and its package | `70b254e1` | The README's first message works. The package passed every check of `tideq bench` with 60,000 queues. |

## Open: seed 803337

A queue answered nothing in a stretch of one second that the simulator counted as healthy, which breaks `KEEPS_SERVING`. No other promise was broken. The cause was not traced.

## What it costs

The seeds take 15 core-hours, the scenarios 14, and the rest about 8. On 32 cores that is over an hour, so one late fix cannot be followed by a whole new run. Start the seeds first: they find the most, and need no quiet cores.
