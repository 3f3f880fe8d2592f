# After `accept-loss`, moves hung or were made twice, and delays were forgotten

**Fixed.** These were three finds with one cause: the salvage copied bodies, and knew nothing of what the engine had under way. The copying has since [gone](../recovering-in-place.md), and its tests have gone into `RecoveryTest` and `RepeatedLossTest`.

**Found by** independent testers of the operator's tools and of queues' life cycles.

| It showed as | Cause |
|---|---|
| Dead letters and redrives toward a salvaged queue stayed in flight for good, on healthy shards too | A closed subject refused every move, and its sender tried for ever. |
| 60,000 messages became 60,800 | The old subject's redrive went on moving what had been copied already. |
| Delayed messages came early after a restart, and `GetMessage` called a listed dead letter gone | The fresh subject's profile said that it had never had a delay or an arrival. |

**Fix.** The copy is now the engine's own (`Transfer`). It seals the old subject, and waits until its task and moves have ended. The fresh profile is written first, and a copy's tag has only what is left of its delay.

No move is sent from or to a closed subject. The `Mover` asks the target what it has taken, as it does for a lost body, and waits out every earlier attempt.
The rest stay in a closed source, or begin again toward a closed target's heir, which the catalog's new table `heirs` names.

**What we did not do.** Forwarding a move from the old subject to the fresh one would mix two lanes' numbers there, and a higher one would shut out a lower.
Letting a closed source finish its moves would deadlock two salvaged queues that send to each other.

**Tests.** `SalvageTest`, on simulated nodes. `lossAmidRedrivesAndDeadLettersKeepsEachMessageOnce` accepts a loss amid both kinds of move, cuts leaders' power during the salvage, and finds each message in just one queue.
Another seeded test leaves the survivor behind in either store. The sweep of `bin/simulate` still accepts no loss.

**Cost.** A queue that had a move under way is closed for 15 s longer, and for as long as that move's target is down. The catalog keeps one small row for each salvaged part.
