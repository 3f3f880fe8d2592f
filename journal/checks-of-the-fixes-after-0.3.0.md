# The checks of the fixes after 0.3.0

**A record.** The aim was 100,000 clean seeds, every planted bug caught and every scenario passed, all on the final build. It was missed. Independent tests kept finding faults in the fixes, and the checks had to share 32 cores with them.

| Check | Build | Result |
|---|---|---|
| The simulator | `5963c485`, `15a9cd92`, `6b5f8a98` | 8,250, 16,400 and 8,800 seeds ran, and five failed. Four were [faults of the checks](tests-changed-after-failing.md), and pass with those mended: 1012034, 5015033, 62771 and 3510671. [Seed 3520279](bugs/old-survivor-doubts-its-peers.md) is open. |
| Planted bugs | `6b5f8a98`, and one on `2795064a` | All 127 were caught. |
| Scripts of earlier bugs | `2795064a` | 107 of 134 ran, from those that take under 100 s, and 106 passed, some as [replaced](tests-changed-after-failing.md). These failed: `gone_replicas_return`. |
| An independent check of clients' records | `5963c485` | About 1.7 million attempts, with two upgrades and about 45 accepted losses, at up to 400 calls a second. It found a resend that doubles after a loss, and a changed revision. It left 25 timeouts and 503s on saturated cores untraced. |
| That check again, by someone else | `2795064a` | About 750,000 attempts, with nothing lost, revived or held by two workers outside an accepted loss. Two of its six runs failed, on seven alarms: two retried receives with a timeout of 0 got other messages, and five 503s after a full restart were not traced. It also found [a gap in exports](bugs/export-cut-its-file.md). |
| A fresh clone, and its package | `2795064a` | `bin/tideq dev` works, and the package's `tideq bench` passed 14,320 messages. |
| Stored data of formats 1, 2, 6 and 7, and their backups | `5963c485` | An independent test opened each, with an exact count of its messages. |

## Fault scenarios

29 of 38 ran at full size, once each, on `5963c485`, `8883826b` or `94f9ec1c`. Those that judge availability had nine cores to themselves, and shared their disk. 27 passed.
Among them are `isolated-leader` with seed 944091 and `rolling-upgrade` with seed 46830, which [had failed on starved cores](a-check-on-busy-cores.md#fault-scenarios).

| Scenario | Seed | Failure |
|---|--:|---|
| `random` | 218725 | 46 calls broke `KEEPS_SERVING` while one disk was stalled, soon after another node was wiped. The nodes had logged refusals for saturation before that stall. It was not traced further, or run again. |
| `cleanup-race` | 898363 | No violation in 54 million sends, but its goal was missed: the neighbours' send p99 rose from 5.4 to 15.1 ms. |

Not run at full size: `retry-storm`, `expiry-race`, `deep-purge`, `listing-churn`, `stuck-messages`, `full-disk`, `delete-holes`, `hoarded-leases` and `small-heap`.

## A mistake

We ran the seeds and the planted bugs at idle priority beside the test suite, and expected them to give way. The suite took twice its time at a load of 140, and three of its scenarios failed calls. One of those, `rolling-upgrade`, also counted messages that never came, as [before](a-check-on-busy-cores.md#a-loss-that-was-none), and passed at a load of 40.
