# Breaking the recovery

A tester who wrote none of [the recovery in place](recovering-in-place.md) listed its promises from the manual, and held real processes to them.
**Two wrong answers were found and fixed, both in moves beside a full survivor.** Of three more faults, one is open. No message was lost that a promise covers.

## The promises

After an accepted loss: what the survivor held is delivered once, with its ID, order, delay, dedup ID, lease and receive count. What it knew to be deleted or purged stays gone.
A moved message is in one queue. No ID, sequence number or receipt is given twice, and no queue shows another's messages. Queues are as the catalog has them, and orphans can be given back.
One voter takes no send. No node exits, `shard verify` agrees, the disk is freed, and the manual's steps work.

## Seeded mixes

Three or six nodes served 20 families of queues for two tenants, at about 100 calls a second: standard, FIFO and wide, with dead letters, move tasks, purges, re-creations, delays, resends and held receipts.
A run had one to three episodes, each of which wiped two to four nodes. The clients' own ledger was judged at the end. An event was in doubt only if it touched a lost shard while its survivor may have lagged.

| The survivor | Episodes | The recovery | Episodes |
|---|--:|---|--:|
| Had everything | 8 | Undisturbed | 31 |
| Was current until a loss under load | 8 | Shards accepted seconds apart | 10 |
| Was cut off, once for 470 s | 17 | With `--gone` | 10 |
| Was down | 13 | The survivor killed | 8 |
| Was full, so only its stream lagged | 29 | Every node killed | 11 |
| Was full, as were all | 10 | The same disks lost again at once | 15 |

Seven runs began on 0.2.0, and met their first loss before the upgrade was finalized, one of them while that command ran.
The 37 runs made 792,909 calls, with 216,872 sends, 64,238 dead letters, 29,538 redriven messages, 427 purges and 503 deletions of queues. 175,208 messages had to survive.

| Runs | Result |
|--:|---|
| 32 | Passed, among them all 12 after the first two fixes. Two of those ran on the final code. |
| 2 | Showed the two wrong answers below. One of them also stopped as the next row did. |
| 1 | Stopped at the tester's own mistake: a stale receipt gets 404, not 400. |
| 1 | Left a shard closed after a kill. See the open faults. |
| 1 | Showed six messages twice that had moved twice while both stores lagged. That is [a stated limit](../docs/guarantees.md#where-the-promises-end). |

The judge learned that last limit only then, and the script now repeats an acceptance that a kill has undone. No later run needed either.
Two other stated limits were met: 19 messages were doubled while another shard was still down, and 142 that were sent before finalizing, to queues with moves, were lost or doubled.

## Single cases

Each passed on the final code, but for those marked with a star, which ran only earlier.

| Case | Checked |
|---|---|
| The survivor missed widenings, changes of retention, delay and dead-letter queue, a creation and a tenant's removal. The others were named as gone, replaced and removed. | Resends, pages, old page tokens, replayed receives and expiry, across the gap in the numbers |
| 3,000 queues over two shards, and 20,000 dead letters that the target missed, or the source\*. The survivor was killed after 0.4 s, and a second loss had another survivor. | Every message once. A pass took 1.2 to 1.6 s. |
| Eight orphans through two losses of their shard, and a second loss of the catalog\* | Messages, IDs, receipts and dedup IDs. The other tenant saw none. |
| Another program left no byte on the survivor's device\* | All 1,000 messages |
| 20 of the survivor's 200 bodies were damaged | 180 delivered, 20 reported, and `shard delete-lost` |

One run listed two orphans of eight. Its subjects' numbers suggest that the cut came late, so that six queues went to the shard that was lost. Its logs were not kept.
Five other runs listed all eight, and the last of them also checked where the queues went.

## Fixed

**A delete was acknowledged, and its message was delivered again.** A full survivor had a worker's lease on a dead letter, and lacked its arrival. The recovery finished that record and kept its claim,
so the delete looked like the repeat of one that had won. The source then sent the message again: 10 of 10. Such a receipt was then refused, and [now leads to the message](bugs/lost-arrival-lost-its-lease.md).

**A message was in two queues.** It had moved from A to B to C, and B's survivor lacked its arrival. B asked C only whether the message had ended. The full node was a replica of C too, so that move
had not settled, and A sent a second copy: 11 in one run. The tests had never let two shards lag at once.

| Option | Outcome |
|---|---|
| Call the move settled once C has it | One line. But A frees the last spare body, and a later loss at C loses the message. Not built. |
| Ask C by the move's number, which A knows, and keep A waiting | Chosen. It failed in 1 of 10 timings, where B had not yet heard of the arrival, so a moving record now keeps its target too. |
| The same, when C lags for 8 minutes | Failed, since B's record was retired after 5. It now stays while any source asks for one. |

A first test of those 8 minutes passed for the wrong reason: its lagging node was dead, and had been replaced. All cases are in `UndoneMovesTest`.

## An answer before the disk

Once, a kill straight after `accept-loss` had answered left one of a shard's two groups without a leader: the survivor had not yet synced the first entry of its era.
It now answers once that entry has committed. `GoneNodesTest.anAcceptanceThatWasAnsweredOutlastsAPowerCut` failed on all five seeds before.

## An answer that its own sync dropped

That wait made a new fault. On `5217e075`, the script for a survivor's tail that took subjects failed in 3 runs of 3, and so did its control. `accept-loss catalog` took effect, answered 503 after 5 s, and was then rejected as needless.

The survivor had been cut off for over 10 s. Such a node begins a new run at its next promise, and hangs up its links with whatever they hold. That promise was the sync for which the answer waited.
We read this from the code and the logs' times. A simulated cluster with the same cut did not show it.

| Option | Verdict |
|---|---|
| Keep a link's batch across a new run | Words of a run that may have forgotten something would go out in the new one's name. Not built. |
| Send the order again | A second order can act, later than the operator's look. Not built. |
| **Have the caller look at the survivor until its era's first entry is applied** | Chosen. It only reads, and replaces the wait in the survivor. |

`GoneNodesTest.anAcceptanceIsAnsweredThoughItsSurvivorsAnswerIsLost` failed before. The script then passed in 2 runs of 2, and its control in one.

## Chains of moves

A second tester, who wrote none of [that rule](chains-of-moves.md), tried it on four and five real processes. **No message was lost or doubled, and none returned whose end the survivor's state store had seen.**

Twelve families of five queues, a quarter of them FIFO, passed messages round by dead-lettering, move tasks and redrives by ID. They held and deleted some, and purged and deleted queues.
Every message was on every replica first. Then a survivor fell behind, and two or three other disks were wiped amid the moves. Each node had a file system of 400 MB in memory, which another program could fill.
After each episode every message had to be listed once, and at the end be delivered once.

| The survivor | Episodes | The recovery | Episodes |
|---|--:|---|--:|
| Was down | 15 | Undisturbed, or shards accepted seconds apart | 11 |
| Was full, once for 7 minutes | 5 | The survivor killed | 4 |
| Was full, and then down | 12 | The same disks lost again at once | 5 |
| | | A node filled or killed between two shards' acceptances, and then a second loss | 12 |

Six runs were of `5217e075`, and six had the fix above and [the gaps out of the heap](chains-of-moves.md#gaps-out-of-the-heap). They had 49 losses, 7,680 messages and at least 113,410 moves, up to 144 of one message.
Of 2,169 acknowledged ends and 12 unanswered ones, 69 were undone. Each was unanswered, or fell in a time that the survivor's state store had missed.
A thirteenth run stopped at the script's own mistake: a survivor that is still the only voter has no second loss to accept.
With the search for stale copies taken out of the product, the first run found seven doubles.

In another case 100,000 messages had one gap each, on nodes of 384 MB. All came out once. There was one run of each build, on twelve cores with a load average over 100, so the times cannot be compared.

| The gaps lay in | The four nodes' live heaps | A queue of stale copies answered after |
|---|---|---|
| The heap | 21 to 45 MB | 150 s |
| The state store | 20 to 28 MB | 92 s |

## The scripts of earlier faults

Ninety-one scripts that once showed a fault were run, 11 of them with their controls, on `5217e075` or with those two changes. The 16 that accept a loss ran again on `f370545b`. Two that measure overload were left out.

| Scripts | Result |
|--:|---|
| 84 | Pass unchanged. One needed three tries, as its set-up depends on an election and asks for that. Another needs its replacement for an upgrade from 0.2.0. |
| 4 | Pass [as replaced](tests-changed-after-failing.md#scripts-that-once-showed-a-fault-on-real-processes), one only after the fix above. |
| 3 | Fail just the checks of two stated limits: forks or clones under one invocation ID, and gone nodes that return. |

## Open

- [A recovery with 100,000 gaps kept its queues closed for 92 s](bugs/long-recall.md) on starved cores.
- A full survivor's recovery logged "found no copy" in 12 runs. [Those were deleted messages](bugs/full-survivor-found-no-copy.md).

## Not reached

- A survivor whose state store lags while its stream is current. Only simulated tests starve the state store alone.
- Power cuts, TLS, separate machines, deep backlogs, and a loss amid a replica's move.
- Wide orphans, forgotten nodes, and backups.
- We suspected that the records which prevent a second copy are retired if B is purged or deleted while A waits. `ChainsOfMovesTest` has since run that, and found no double. The same suspicion for a source that stays down [proved right, and is fixed](bugs/moved-message-came-twice.md#the-first-guess-was-a-bug-too).
