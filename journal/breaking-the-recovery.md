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

## Open

- **A full survivor's recovery can log "found no copy" as an error,** as in 12 runs. No message was missing, and `status` was clear by the end. Most likely they are bodies that it had dropped since its leader had released them.

## Not reached

- A survivor whose state store lags while its stream is current, or one full survivor beside a cut-off one. Only simulated tests starve the state store alone.
- Power cuts, TLS, separate machines, deep backlogs, and a loss amid a replica's move.
- Wide orphans, forgotten nodes, and backups.
- From reading: if B is purged or deleted while A waits, the records that prevent a second copy may be retired. The same suspicion for a source that stays down [proved right, and is fixed](bugs/moved-message-came-twice.md#the-first-guess-was-a-bug-too).
