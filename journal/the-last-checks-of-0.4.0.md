# The last checks of 0.4.0

**A record.** The simulator's seeds, the planted bugs and the fault scenarios at full size need about 45 core-hours together. They shared one machine with other work, and **none of the three was run whole.** [The independent check](the-independent-check-of-0.4.0.md) has its own entry.

| Check | Build | Run | Result |
|---|---|---|---|
| New seeds, from 320,000 and 820,000 into most families | `f03e75ae`, `dc0eb2d4` | 16,500 of 100,000 | None broke a promise of safety. Eight failed for availability. |
| Planted bugs | `6efabdde` | 138 of 163 | All but one were caught. `recovery-leaves-leased-asleep` survived its 100 seeds. About one seed in 70 meets it, so it now names 200 others, three of which do. `PlantedBugsTest` shows that all apply. |
| Scenarios at full size | `6efabdde` | 25 of 39 | 24 passed. `topics` broke `KEEPS_SERVING` 164 times at a load of 95, with its shards saturated, and no other promise. It was not run again. |
| The whole suite | `f03e75ae` | Once | One test was wrong, and seed 598 showed a race as a leader was drained. Both are mended. |

Not run at full size: `random`, `stale-reads`, `retry-storm`, `cleanup-race`, `overload`, `rolling-kills`, `rolling-upgrade`, `isolated-leader`, `restarted-follower`, `paused-leader`, `suspended-leader`, `damaged-moves`, `wiped-voter` and `kills-during-cleanup`.

## The eight seeds

All are of the two families whose clusters start on version 8.

| Seeds | Failure | What we know |
|---|---|---|
| 4321186, 4321215, 7821115, 7821213, 7821366 | `KEEPS_SERVING` | Calls were refused within 3 ms. Those that we read came after clock jumps, and resemble [the 503 before finalizing](../README.md#known-issues). We did not confirm that. The first two pass on `6efabdde`, where the second draws other faults. |
| 7821360, 7830077 | A restored cluster refuses a call as overtaken | Both had clock jumps before. Not traced. |
| 7821425 | A topic takes no publish for 120 s | Every group had a leader. Each refusal in that time came from the node that was cut off, so the simulator's client seems at fault. |

## Two tests that failed once

`AcceptorTest.anOverworkedThreadGetsNoConnections` failed in the whole suite on `d96fc1b6`: the busy thread was given a connection. It had passed there on `f03e75ae`, with the same code of the transport, and then passed 14 times alone. It depends on threads' loads as the clock measures them. We did not find the cause, and changed nothing.

`SharedTopicsTest.aSuspendedPartnersQueueTakesNoCopyUntilItIsResumed` failed in the same run: a receive got 403 just after its tenant was resumed. **That is a wrong answer, and it is open.** By our reading a resumption is answered once the catalog has it, and a node refuses a suspended tenant by its own copy, which may lag. It should wait for every node, as a suspension does. We did not reproduce it.
