# Tests that were changed after they failed

**Decision.** A test that fails is replaced only by one as strict, and someone other than its author judges each such change.

## The problem

Six checks had been eased after a failure, each by someone who wanted it to pass. A wrong test may be
replaced only by one as strict. So each change was judged again, from the promises and the design,
independently of its author. The question was what a faulty product could now get away with.

## Verdicts

Each original was wrong, and no change hid a fault that we could find. Five were weaker than needed. The
second has two rows.

| Change | Why the original was wrong | What the change let through | Now |
|---|---|---|---|
| The simulator's healthy clients retry `OVERLOADED` | A node must refuse early when its log is behind, and one 20 KB message fills half of a 32 KiB buffer. | Any call, refused for any reason, five times running. A leaking budget, or receives refused along with sends, would have passed. | Only a send is excused, and only if some log really was backed up during that try. |
| Data-loss faults wait for known damage to be repaired | Three copies lost in turn are past the fault model. The product's slow repair was fixed in the same commit. | A repair that never ended just called off later faults, and the drain then freed the segment. | The wait stays. Known damage must be gone before the drain. |
| The same change flipped bits on one node only | No failure asked for this part. | Different bodies rotting on different nodes, which is the usual state of old disks. | Undone. |
| The checker lets a refused change, or a delete racing a purge, have taken effect | A node repeats a call whose answer it lost. The receipt was valid when the first try used it, so no promise breaks. | A wrongly refused change to 0 s excused itself, as the cause of the expiry. A refused delete excused one accepted after the purge. | A refusal is wrong if the receipt works afterwards, and excuses no later delete. Each has a test. |
| The stream's count of fetches leaves out an evacuation's copies | They are not fetches. | Only a repeated fetch that lands during an evacuation. | Kept. The count is still exact. |
| The stream's test of grouping asks for a third, not half | The share follows from the sizes of segments and bodies. | The limit was fitted to the result, so a quarter of the grouping could break unseen. | Every two survivors that leave one segment for another must be neighbours. |
| The cluster's drain check waits for held sends | A send acknowledged after the drain was counted as lost. | Sends acknowledged earlier got ten more seconds to become receivable. | It drains at the original time for what was acknowledged by then, and again after the wait. |

The drain check had kept three of its seven failing seeds, and those no longer failed the old check on
the commit that added them. Eleven of 200 did, and they are kept too.

## What is still excused

- A refused change to 0 s on a FIFO queue, if its receipt is never used again. From outside, that
  cannot be told from a release that worked and was then repeated.
- Back pressure on a send when the log that was backed up belongs to another shard's node.

## A second review

Every change to an existing test, checker rule, scenario or simulator limit
between `4a1dab4` and this entry was read again, with one question: is it as strict as before?

| Change | Verdict |
|---|---|
| The rig cuts and delays a direction, whoever dialled | Stricter. The old proxy let a dialled node's bytes through a cut, so seed 1 had accused a node that still had its majority. No limit or seed changed. `LinkTest` now holds the rig to it. |
| The new rule "no empty receive while a message waits" was dropped | Rightly, but it left a gap. See below. |
| `FairSharingTest`: beside a quiet tenant a flood must get a sixth of capacity, no longer 90% | **Weaker.** It is the documented [price of pacing](fair-sharing.md), and another test holds a lone flood to 95%. It now asks for the fifth that the manual states, within 10%. |
| `JoinTest` ran `nodes drain --wait` instead of waiting | **Was weaker:** it would have passed had `join --replaces` drained nothing. The wait is back, and passes. |
| The load model's test of forged calls went | Signatures are now checked before the gate, so the model cannot express it. `ForgedFloodTest` covers it over HTTP. |
| "No such queue" no longer fails a recording at once | As strict: `ChangeCheck` reports it unless it overlaps a re-creation. |
| Messages sent across a re-creation are excused from the checks of copies | Only the new, re-created queue has any. |
| The wait for health passes over a node that another calls removed | Needed for replacing nodes. A dead member still fails it. |
| `DeadLetterCheck` became `MoveCheck` | Keeps every rule. |
| `DedupTableTest` allows 13 bytes a key, not 60 | Stricter. |
| A test of `MessageIndex` went | With the unused method that it tested. |
| The simulator balances by weight from seed 2,000,000 on | Lower seeds draw the same shapes. No limit changed. |

The rest followed a renamed method, a new field or a new column of output, or gained assertions.

### Empty receives

The promise to include every acknowledged send is made of counts and listings. A receive may pass by a message that another receive has
reserved, and that one may then fail. To wait for it would tie empty receives to other calls' writes, so the behaviour stays. The 16 cases
were not traced, so that cause is still only read from the code.

But the rule would also have caught a real bug: an empty answer from a stream replica that is behind. With the stream's barrier taken out
of an empty receive, all 86 tests of the queue module passed. `ViewTest` now has one that fails.

### What reading the product's changes found

- **Nodes with different numbers of loops could not keep their links.** Two loops of the larger node dial the same loop of the smaller,
  which took each new connection as its way back and parted the other, if its ID was the higher. Messages were dropped each time. A test
  with two loops against one lost its third message. Now only a connection from the loop of the same number is a way back.
- **A shard's notes of repeated attempts had no bound.** Two changes met: a router repeats a call that a shard refuses as busy, and a shard
  notes each repeated receive for 60 s. So a busy shard could hold a minute of receives. That was reasoned, not seen in a heap. Receives
  are no longer noted past 4,096 entries. Visibility changes always are, since a late one could shorten a lease.

## A third review

This one covers every change to an existing test or to the harness since `d31f2aa`.

| Change | Verdict |
|---|---|
| `677ac75`: the harness's calls wait for a share of its open files | Every check is as strict: no call is dropped, and the wait is outside the recorded span. `overload` needs 4,000 connections a node and gets 6,000. **But with a low limit a run offered less load, and nothing showed it.** It now prints how many calls waited. |
| `57d55c1`: a kill is repeated | As strict. |
| `ReplicationTest.proposalsOfOneTurnCostOneAppendAndOneAckAFollower` begins with a barrier | As strict: still exactly two appends and four messages. The barrier only flushes the answers that followers now put off, and `ScriptedPeersTest` bounds those. |
| `aFloodThatMetColdNodes...` was rewritten for the shield, and then deleted | **Weaker.** It asked for over 10% of capacity 5 s after the nodes were warm. The shield now gives 6% for five minutes, so it would fail. That follows from the documented rate, and was not tested. `ShieldTest` now asks for no refusal, over 5%, and 90% after five minutes. |
| The steady tenant of `ShieldTest` runs 10 s before its stall, not 4 | **Weaker,** since a usual rate now takes eight seconds. With 4 s, four of the six cases take 358 to 1,145 s to catch up, where the test allows 90. The manual states that limit. Those four are back, and ask for no refusal and full speed after five minutes. |
| A flooder keeps a tenth, not a fifth. Its connections went from 2,000 to 1,500, and a backlog's time from 260 to 330 s. | The first is the product's change, and the others follow from it by arithmetic. Another test keeps 6,000 connections. **One upper bound had stayed at a fifth,** twice the share. It is now an eighth. |
| `aFloodOfLongPollsIsHeldLikeAnyOther` and `aFlooderThatCutsItsConnectionsIsLetGo` were deleted | Both are back, the first with a second size. The second now shows that the flooder was held first. |
| The load model's calls wait for a connection, where they were dropped | Stricter: a backlog must now be worked off. |
| `BalancingTest.tradesFollowAGrowthWithoutARest` allows 7 s and 25 s, not 30 s | The original was wrong. Over eight seeds it takes 28.7 to 30.4 s with the old steering and 27.9 to 30.1 s with the new, by where in a round of 6 s it starts. A sixth round still fails it. So does the rest after a growth, which we put back to see. |
| `SlowShardTest` allows 5 extra entries, not 20. A flood after a hiccup may cost a quiet tenant 6 ms, not 25. | Stricter. |
| `ConnectionTest` expects a moved client's connection to stay open | Follows the product, and keeps the case of a pipelined call. |
| `WirePropertiesTest` expects a peer of protocol 1 to be refused | Follows the product, which dropped that protocol. It covers protocol 2 as well. |
| A test went from `FailoverTest` to `LateChangeTest` | The same steps and assertion, beside two new cases. |
| The simulator starts each batch up to 999 ns earlier | As strict. Its times are whole microseconds, and the checker orders a send after another call only if it began strictly later. |
| After a file's damage, the simulator's next loss waits for level replicas | The original was past the fault model: two copies of a body were lost. The count of losses did not fall, and `wiped-node-votes` is still caught, by 10 of 103 seeds. The other planted bugs were not run for this review. |

`ReliefTest` became `OverworkTest` with the same assertions. The rest merged plumbing, followed a new parameter, or gained assertions.

## A fourth review

This one covers the changes between `ff4eea3` and `b6c7e97`. None hid a fault that we could find, and every tightened test passes on unchanged product code.

| Change | Verdict |
|---|---|
| The harness reads a 503 that names a refusal as that refusal, in doubt | **Was weaker.** An unexpected code, such as `AccessDenied`, used to fail the run. Inside the 503 of a retry it passed for an unknown outcome. It fails the run again. |
| `ReceiptCheckTest`: two excuses now need an outcome in doubt | Stricter. The old stories are kept, and must now be violations. |
| The harness repeats a receive only after an unknown outcome | As strict. The only other case was "no such queue", which no SDK retries and `ChangeCheck` still judges. |
| `longPauseFailsHeldCalls` polls for 0.5 s, not 20, and adds a send | Follows the product, where a call now lives until its own deadline. **But no parked poll met a pause any more.** Two tests now do: one is served within its wait, and one claims nothing after it. |
| `SlowShardTest` and `SilentCatalogTest` give one loop the node's whole bound | **Were weaker.** They called from one loop, so twice the memory, a whole bound for each loop, would have passed. Both now call from two. |
| `Handouts` excuses a backup whose numbers are ahead of the clock (seed 419) | The original asked the impossible. **But the excuse rested on the product's numbers alone,** so numbers that wrongly ran ahead excused themselves. It now also needs a jump of a clock in that run. Seeds 1 to 600 pass. |
| `TimedSetTest` allows 3 bytes a member | **Looser than the manual,** which says one or two. It takes 1.58, and the bound is now 2. |
| `DedupBudgetTest` is by owner, not by stream | Follows the product, with the same stages and two more tests. It now also says that a quiet owner's purges stop at the cap. |
| `alert-stories.yaml` has 65 and 75, not 80 and 90 | As strict: five points on each side of the new threshold, and both under the 78% at which refusals begin. |
| `ReplicationTest` and `StreamWritesTest` need two full disks for a refusal | Follows the promise, which changed. The refusal has the same assertions. That one full disk refuses nothing is asked by `ReplicationTest` and by a phase of the simulator. |
| `MovesTest`: a purge no longer waits for a target that is away | Follows the product. Both outcomes are exact, and the old test of the kept body lives on for a deleted queue. |
| "A name that is used again starts clean" reads the message back | As strict. A send now answers with a serial number, and the sequence number must still be 1. |
| The hoarder of leases skips simulated nodes under 8 MB | The original was wrong: at 2 MB the ordinary tenant is a large holder too. Those budgets are a 64th of the smallest real one. Run on the 4 MB nodes alone, seeds 8,000,000 to 8,000,399 pass, so the line is drawn with a step to spare. Kept. |
| `verify` has ten minutes in `damaged-moves` | Kept. It reads the whole backlog, no promise limits its time, and a hang still fails. |
| `DedupKeyTest` and `WideQueueTest` name a trusted SDK | Follows the product. `RetriesTest` has the other clients. |

Two things are weaker than they look:

- **The seeds in `failed-seeds.txt` no longer replay their stories.** New faults and clients draw from the same dice in every seed. They are now
  ordinary seeds, and only the planted bugs and the tests guard those causes.
- **A simulated node that finds no room to start is only counted.** It must be sound once the disk is mended, but nothing says when it must be able to start.

### What a second checker found

A recorder and checker that share no code with the harness ran against three nodes of `007114b` for 150 s, under kills, pauses and restarts. Unlike the harness
it speaks both protocols, sends text beyond ASCII, forks senders, and repeats purges and deletions after their answer.

One rule broke. Under a [doubtful invocation ID](implicit-dedup-keys.md), 22 of 207 messages with an unanswered attempt were stored twice, in 8 calls.
In each the first attempt had been given up, and its retry went to another node. No fork is needed: a pause longer than the client's timeout will do. The harness's client is trusted, so its histories cannot show this.

## A fifth review

This one covers tests that changed with the data path. None hid a fault that we could find, and every tightened test passes on unchanged product code.

| Change | Verdict |
|---|---|
| `RetriedChangeTest` reads the node that made the change | The original was wrong: a node's copy of the catalog may be behind. **But the new one asked nothing of other nodes,** and a neighbouring test could miss an undone change in a late copy. Both now ask every node, for a route that the shard confirms. |
| `CatalogBudgetTest` has 12 MB, not 16, and 88 to 106 wide queues, not 140 to 170 | As strict. The budget fell by a quarter and a part's charge rose by a fifth, which gives those bounds. |
| `FullCatalogTest` deletes 225 queues, not 130, and restarts twice | As strict: what is left is still about seven eighths of the budget. It gained a kill and the check of the heap's ceiling. |
| `StateStoreTest`'s model lost the pinned flag, which reads no longer give | **Was weaker.** A pin that a replica lost in a restart would have passed. The test now ends with a floor, and every replica must keep just the pinned records. |
| `MeshTest` follows threads, not loops | Follows the product, but **lost two things:** that an overworked thread causes no further link, and a peer that has fewer loops. Both are back. Overwork is now seen in the choice of link, not on the wire. |
| `AcceptorTest` waits until the busy loop keeps no clients | As strict. The load is now real, where it was a fake clock, and the assertion is the same. |
| `ConnectionTest` says which clients belong elsewhere | Follows the product: the transport, not the gateway, now decides how many move. It gained the idle client. |
| `FakeCalls` delivers after the call has returned | Stricter. It keeps the router's contract, which it broke before, and overwrites each reply once it has been read. |

## Retries that kept choosing the suspended node

`suspended-leader` failed the first time that it ran at full size, on `6dd1801`: eight calls "waited 90 s in vain". The harness retried through a node drawn at random,
with a timeout of 15 s. One node of three was suspended for 340 s, so one retrying call in 729 drew it six times running. No product can answer that.
The limit of 90 s stands. The scenario passed on `0ce8757`, with every retry sent to another node than the last.

## A sixth review

| Change | Verdict |
|---|---|
| A retry goes to another node | The original was wrong. **But no retry then met the same node,** as those of an SDK with one endpoint do. The first retry may now go to any. |
| The simulator lets a restore undo an expiry | The original was wrong, and this is nearly as strict. A look that straddles a restore is excused. No planted bug shows that the amended check fires. |
| `damaged-moves` skips a file that the node has renamed | No assertion is weaker, **but a rename could still fall between reading and writing,** and a stray file be made. One handle now does both. |

Two runs on lent machines failed for their ports: those of the harness lay in the range for outgoing connections. `TIDEQ_FAULTS_PORT=10000` avoids it, and `random --seed 9101` then passed.

## Tests that failed only on slow machines

| Test | Cause, and how it was shown | Now |
|---|---|---|
| `CommandLineTest`: `inspect` said `SOUND` | [The product](torn-tail-versus-damage.md#what-inspect---scan-got-wrong). 0.1.0 does the same if its node has run for 12 s. | The same assertions, after a kill and after an orderly stop. `DamageTest` asks for the bad batch's address, where it asked for its place in a list. |
| `LocalDiskTest`: a read from a zeroed table did not throw | The test. Its settings are for no memory at all, so since `3970fb1` every changed page began a checkpoint. If one fell between the test's two pages, the small page was in an older file than the zeroed one. A pause of 300 ms there made it fail. | No assertion changed. The class has only the checkpoints that it asks for, and passes with that pause. A timed one could also have swallowed the record that its other tests expect to replay. |
| `FullCatalogTest`: the heap's ceiling stayed at 2,048 MB | [The product](dividing-the-heap.md#a-ceiling-that-did-not-fall). | Unchanged. |
| `RetriedChangeTest`: a deleted queue's name was still in one node's copy of the catalog | The test. A change of the simulated timing showed it. A copy may be behind, and only the shard's refusal is promised. | It asks all three nodes, not one. Each must know no such queue, or have its route refused as stale and then know none. |
| `ShutOutTest` of `acceptance` had not failed | It gave a revocation 2 s to reach every node. | The poll must end with an error before any message is sent, and every node must come to refuse the key. The message must still be received for the first time. |

## A seventh review

This one covers the changes after `0a5289b`. **Two eased tests had hidden faults of the product.**

| Change | Verdict |
|---|---|
| `FifoQueueTest`: 30 workers ask at once, after 100 were refused | **It hid a fault,** which 0.1.0 has too: [claims counted as bulk data](reading-for-faults.md). It has 100 again. |
| `aLargeTenantBelowCapacityNeverWaits` went with the limiter | **It hid a fault.** Put back, it failed: a steady tenant at 95% of capacity was paced like a flood. Pacing now needs a standing queue, and the original passes. |
| `ShieldTest` and `FairSharingTest` became `PacingTest` and `CreditTest` | They run real routers, **but had lost cases.** Back, and passing unchanged code: floods of long polls over 5,000 and 12,000 connections, a new tenant taken for a flood, two stalls of a young tenant, and a flood of ten times capacity where three had been left. |
| The same lost their stalls of 20 s | The originals were wrong. Their model had no deadline, and a real router refuses a call after 10 s. |
| The same no longer join the `connections` quota to pacing, nor spare a flood after a fault; `TenantsTest` lost four tests of that | Follows the product. The quota is in `KeysAndQuotasTest`, and a flood after a fault must now be slowed. |
| `SlowShardTest` sends 25 calls to the healthy shard, not 200, and 125 to one that is back, not 300 | The originals held more than the gateway's 4 MB let in. **25 was far too few,** and is now all that fits beside the stalled calls. 125 is kept: it is over a stalled shard's 100, and a heavy tenant's share ends below 140. |
| The simulator gives a starved node the state's lead within 600 ms, not 1,000 | **Was narrower.** With 600 to 1,000 ms alone, 147 stalls kept their bound. It is 1,000 again, and 4 of 300 seeds catch `state-lead-stays`. |
| The simulator strikes only a shard that its probes reach, and none if the catalog is full | The original was wrong: a slow disk that writes nothing delays nobody. The bounds are the same, and every group must still leave the victim. |
| The simulator's nodes have at least 4 MB in the seeds with two cells | Kept. At 2 MB the catalog rightly refuses their wide queues, and lower seeds still have such nodes. |
| The harness's retries pass over a node for which its own calls are in line | As strict. `suspended-leader` (seed 303977) failed with 4,096 open files: 8 retries waited 90 s, and 287,517 calls were held back by that limit. A retry in that line asks no node. First attempts still go to the hung node, the limit stands, and with no line nothing changes. This was judged from the code, not from that run's history. |
| `CellsTest` lets the busiest leader have 1.3 of the mean, after 1.257 failed 1.25 | **Looser than `WeightedPlannerTest`,** for every shape. It now has that test's 1.2 and 1.25. Only 27 nodes in cells of three need 1.25 for 1.2, and reach 1.23. |
| `LaggingReplicaTest` waits 1.5 s for the leads, not 1 | As strict. It lost a wait of 0.5 s before that, and its send now has 1 s. |
| `DiagnosisTest` moved to the gateway | **Lost the order of shards.** The order of their conditions is asserted again, but not the command's table. |
| `CommandLineTest` waits for "All is well" | The original failed on any stall of a busy machine. Every look must agree with its exit code. |
| `GapTest` cuts the third replica off | Follows the product, which has two donors. The count is still exact. |
| `DirectoryTest` takes its old route from the node that calls | As strict. That node's copy now surely has the old route. |
| `FakeShards` holds counts apart; `ForgedFloodTest` sets saturation by hand | As strict. A count that hangs has a test of its own, and `CreditTest` asks when a router is saturated. |
| `ArchitectureTest` lets the gateway use the transport; `FifoTest` expects SQS's code | Follow the product. |

`LocalDiskTest`, `RetriedChangeTest`, `ShutOutTest` and `DamageTest` are as the section above says. The rest followed a new parameter, or gained assertions.

## The review of 0.2.0

An independent tester read every change to an existing test, rule or planted bug from `b58331c9` to `af4c293d`, and ran none. No test was deleted, and no rule of the harness changed. These were not as strict:

| Change | Verdict |
|---|---|
| The simulator recorded an overtaken change of visibility as unknown, after 4 of 400 seeds failed | **Weaker:** a valid receipt could be refused without limit. `ChangeOrder` replaces it: such a change did nothing, and must have had a rival. That found [a bug](bugs/new-change-refused-after-outage.md) at once, whose seed is now an expected failure. |
| `ClusterClockTest.aRestartCostsTheOthersNothing` has 0.9 s of skew, not 600 | Rightly narrower. Such a restart [cannot be told from a sleep](bugs/sleeper-met-a-restarted-node.md). |
| `RepairTest.anInterruptedSnapshot...` allows 756, not 700 | The old bound left out the second donor. Its exact count of copies stays. |
| `Repeaters` has a new story | `sendAndRepeat` runs half as often, and the new story passes on any failure. |
| `old-catalog-job-writes`, `revocation-retry-rejected` and `change-retry-undoes-newer` remove more | Easier to catch. `dropped-replica-reads-profile` no longer covers the guard in `Stores.updateProfile`. |
| `ConnectionTest.halfReadHeads...` no longer said which heads are kept | [Put back](bugs/half-sent-bodies.md) as it was. |

`SharedKeyTest`, `StreamWritesTest`, `StandardQueueTest`, `SuspensionTest`, `RetriesTest` and `RepeatedCallTest` changed too, and are as strict or stricter.

## The changes after `af4c293d`

Someone who wrote none of them read every changed line of an existing test up to `af301ed1`, and those of 17 test files that changed in the hour after it.

| Change | Verdict |
|---|---|
| `ChangeOrder` | **Weaker than needed in one place, and wrong in another.** A change that was refused for a void receipt counted as a rival, and no longer does. And an overtaken change was taken to have done nothing, though the router's earlier attempt may have been made (seed 948). That case now has a verdict of its own, which clients see as the same 503. It still needs a rival. |
| `ChangeOrder` later took a request's age from its node | Follows the manual. **It rests on the product's own clock,** so a node that dated requests too early would excuse itself. Kept. |
| `DirectoryTest.deletionThatTimedOut...` | As strict. A deletion that has begun is still finished, and one that never reached its shard has a new test. |
| `LateCatalogWriteTest` tags a queue, where it shortened retention | **Lost the one change that destroys messages.** It is back, with either of its two writes late, and passes. |
| `SalvageTest` waits 180 s more on disks under their reserve | The test is new, and the older one keeps its limit. No promise bounds the copy's time, and a hang still fails. |
| `WideQueueTest` counts only the purges that may begin | Follows the product. The count is still exact. |
| `SharedKeyTest`'s known bug is now that of a doubtful ID | The old case passes as a test of its own. |
| The rest | Followed a renamed type or a new field, lost a mark as a known bug, or gained assertions. |

What the review of 0.2.0 called weaker:

| Change | Now |
|---|---|
| `Repeaters` | `sendAndRepeat` has its old share. After an overtaken attempt a third must get the stored message's ID, and the sweep must meet the refusal. |
| `revocation-retry-rejected`, `change-retry-undoes-newer` | Narrower bugs stand beside them: `revocation-noted-apart` and `change-noted-apart`. **The first survived** the tests of retried changes. `NotedWithItsChangeTest` catches both. |
| `dropped-replica-reads-profile` | The old patch is back as `dropped-replica-updates-profile`. **It survived** `MovesTest`, which now has a case for it. |
| `old-catalog-job-writes` | Rightly wider. The old patch survives, since the write now carries a deadline, which `catalog-write-without-deadline` guards. |

[Other eased checks](bugs/eased-checks.md) have a page of their own.

## The changes after `af301ed1`

An independent reviewer, who wrote none of them, read every changed or removed line of an existing test or check up to `edd25d3b`.

| Change | Was the old one wrong? | Verdict |
|---|---|---|
| `ChangeOrder` allows the refusal of a change with no ID that looks like a repeat | Yes: the manual now demands it. | **Weaker than needed.** Any longer timeout that was ever asked for excused it. Now that one must possibly be the lease's last, and an overtaken change is nobody's rival. The rule's end after 315 s is left to `LateChangeTest`. |
| `ChangeOrder` takes a request's age from its node | Yes, for a suspended node. | **Weaker than needed:** any node could excuse itself. Now only one that was suspended can. The slack of 1 s, down from 3 s, is stricter. |
| `History` keeps `OVERTAKEN_IN_DOUBT` as an open call | Yes: it left out a change that was made. | Rightly looser. It takes an unanswered attempt and a rival. |
| The gateway's `WideQueueTest` counts only purges that may begin | Outdated by the note. | **Weaker than needed:** other purges went uncounted. It names all four calls now. |
| `LateChangeTest` no longer demands the refusal of a held-up heartbeat with no ID | Yes: it refused a new call for nothing. | As strict. The refusal that matters, after a release, has its own test, and three known bugs pass. |
| `DeadLettersWithoutCatalogTest` demands 503 for the listing | Yes: [a copy's list could be wrong](bugs/move-task-needed-the-catalog.md). | The opposite demand, and as exact. Nothing was fixed for the listing. |
| `RetriesTest` tells its fake catalog of the deleted queue's purge | Its fake lacked what the fix asks for. | Same assertion. `LatePurgeTest` holds the real catalog to that answer. |
| `SharedKeyTest`'s known bug is that of a doubtful ID | No. | The old case passes over 30 minutes and a power cut, with the tag that `DedupKeyTest` demands of the gateway. |
| `CutOffChangeTest` and `PurgeAndMovesTest` cut the relay too | The relay undid their premise. | Same assertions. Neither has a relayed call that is held back. |
| `CopiedClusterTest` writes `movedNodes` as a list | The setting changed before its release. | Stricter. |
| `Redrives` excuses some losses and repeats | No. | Only after an accepted loss, which the older seeds never have. |
| `BackPressure`, `Machine`, `Repeaters`, `SimulationTest`, `SurveyTest`, `NamedReceiveTest` | They were loose. | Stricter. |
| Nine planted bugs, the harness and the rest | No. | Plant the same bugs, follow a signature, or lost a mark as a known bug. |

The reviewer changed one check: `StallBound` [sets clocks right first](what-the-simulator-found.md#two-failures-of-the-checks-on-26f6c2a6). An independent tester found that **weaker than needed**: it also restarted a node that had wrongly failed to leap. With such a bug planted, the old check failed 4 of 500 seeds and the new one 2.
Restarting nodes only if none had the right time, as that tester proposed, was wrong in turn. In seed 949 of `f4e6f2f5` all had slept and one had restarted since, so its peers were rightly 10 s behind.
So the restarts stay, and a new check comes before them: all nodes' shared counts must agree within 0.9 s. With the same planted bug it fails 13 of 300 seeds, and without it none of 1,200.
An independent tester of recovery read this version: the bounds are unchanged, but the new check samples once, so a missed leap that has healed by then passes.

That tester also reviewed four other changes. `a7f7f4c4` is stricter, and `0e5be633` as strict. `a7904a3b` checks the same on more inputs, though its floor for valid ones falls from 5% to 3.3%.
The test of `d6e3ec8a` fails with its fix undone, but no longer asserts that the node is short of room and not full.

## Links, clocks and a lowered limit

Someone who wrote none of these changes reviewed them.

| Change | Was the old one wrong? | Verdict |
|---|---|---|
| `fe1fbd89`: in three cases of `MeshTest`, a node has reached its peer once before its dialling goes silent | Yes. They demanded a link with a process that nothing tells from a copy. | The same assertions. **But the dropped case had no test of its new outcome.** `CallBackTest` now demands no link while the address is silent, and one afterwards. |
| `fe1fbd89`: `CopiedClusterTest` gives the founder `movedNodes`, and restarts it | Yes for the setting, which the manual asked for. | **Weaker than needed.** The restart hid [that a move took an outage](bugs/copy-reaches-original.md#what-the-call-back-broke-or-missed). It is gone again. |
| `b7f850e5`: `ClusterClockTest` no longer demands a leap | Yes. The leap aged only new calls. | **Weaker than needed.** One of its two assertions always held, since any call of 120 s ago is too old, and a gap could have ended 15 s early. It now asks for the gap and for closed connections at 134 s, for neither at 136 s, and for the exact time. |
| `ee6dc045`: a case of `ReclaimTest` keeps a third of its data, not half | **No.** | **It hid [a bug](bugs/changed-room-went-unused.md).** The half is back beside the third. |

## Tests of a node's data and addresses

| Change | Why | Now |
|---|---|---|
| `DataOwnershipTest`: a founder that has met nobody | It demanded that one of two equal directories start and the other not, which no code can do. | Both are refused until they are adopted, and a declined adoption changes nothing. |
| `DataOwnershipTest`: a run ends with a checkpoint | It failed once on busy cores. The run was ended as by a crash before it had written anything, and such a directory rightly starts. | The same assertions, on a directory that has surely run. |
| `CopiedClusterTest`: a join with an unedited `founding.yaml` | It demanded [the refusal that was the bug](bugs/join-after-a-move.md). | The new node has the founder's new address, nowhere the old one, and links. |
| `SiteTest`: a copy that changed one `peer` | It demanded that the original refuse the very greeting that its neighbouring test has it accept from a node behind proxies. | The copy refuses the original, and `CopiedClusterTest` shows on real processes that the two get no link. |
| `ConsoleTest`: three stories no longer look for the word "failed" | They demanded it for a recognised retry and for an unknown outcome, which [was the bug](bugs/console-repeated-old-changes.md). | They demand the new words. `purgeResent` pressed once more in the open dialog, and now demands that it has closed. The checks of the queue are the same. |

## Tests that rested on one draw of chance

Both failed once each creation of a queue drew one random number, for its ID.

| Change | Why | Now |
|---|---|---|
| `BalancingTest.tradesFollowAGrowthWithoutARest` | It counted on the growth leaving five rounds of trades to do. This time it left six, which came 6 s apart as before. | Each round must lighten the busiest node within 7 s, until the load is even. |
| `RoomForMovesTest.moveToANodeThatFillsUpGoesToAnother` | The move went to the other node, but the full one had [no room for the sync](bugs/device-with-no-room.md) that comes before a drop. | **Weaker in one point:** the move must end while that node is full, and its replica must go within 5 s of its having room. |

## Tests of retries

These demanded rules that [were replaced](a-retry-undoes-nothing.md).

| Change | Why | Now |
|---|---|---|
| `RetriedChangeTest`: a second attempt 1 at a deletion, under a doubtful ID | It demanded "no such queue" for what may be a proxy's repeat. | It succeeds. |
| `RetriedChangeTest`: a Kotlin clone's equal change | It demanded that the change be made, which would undo a newer one if it is a repeat. | It gets 503. An overtaken attempt's refusal is now `OVERTAKEN`, which is a 503 too. |
| `LatePurgeTest`: an old queue's shard, and a flood of deletions | They demanded that a purge forget a deleted queue after 320 s, while its signature lasts. | They wait 2,120 s, and the second also demands that it is remembered at 1,300 s. |
| `SendToDeletedQueueTest`: a shard that is down | It demanded "not stored" from a shard that had not answered, and for all but eight callers at once. | All are left in doubt, within the same 2.1 s. |
| Six tests that were marked as known bugs, in `RetriesTest`, `SharedKeyTest` and `LatePurgeTest`, and one in `WideningTest` | They demanded what are now stated [limits](../docs/guarantees.md#retries). | Five state what happens or its remedy, and two have gone. |

## Tests of members, and of limits

| Change | Why | Now |
|---|---|---|
| `MoveSafetyTest.aMoveWhoseNewNodeDiesAfterItsOldOneGoesOnToAThird` | It watched for a move's first stage through `status`, which takes 1.5 s beside a dead node. The stage is shorter, so it saw it only by luck. | It reads the placement each millisecond, so its four delays count from the stage's very end. |
| `MoveSafetyTest.aNodeThatOnlyOffersItsBodiesIsReady` | It damaged three disks, but a cache could still mend them, and the old node then rightly dropped its replica. That was so for 7 of 16 seeds before the reconciler, and for 10 after. | The three nodes restart first. All 16 seeds pass. |
| The Raft module's `MembershipTest` and `Nemesis` | The four calls for members [became one](reconciling-members.md). | The same stories and the same changes of one seat, given as goals. The random faults' seeds draw other histories. |
| `LossTest.nodesNamedAsGoneThatReturnWithoutTheSurvivorLearnOfTheLossFromTheCatalog` | It had the survivor alone [acknowledge a send](one-voter.md). | The survivor's write that must outlast the others' return is a delete. |
| The four tests that were marked as known bugs for gone replicas, a restored machine, a revoked key and numbers after a restore | Each demanded what [no node can do](../docs/guarantees.md#where-the-promises-end). | Each demands the behaviour that the manual states. |

## Tests of move tasks

They changed with [the task's one record](one-record-for-a-move-task.md).

| Change | Why | Now |
|---|---|---|
| `WideQueueTest`'s tasks, and `OtherPartsTest` | They drove the copies on each part, by calls that are gone. | `WideTaskTest` and `TaskStepsTest` have each story that can still happen. `LegacyTaskTest` and `MoveTasksTest` have the copies that are half started, overtaken, or started again after many others. |
| `RedriveScopeTest`: a flood of tasks | It demanded that the oldest of 260 starts be forgotten. | None is forgotten, and the 2,049th is refused. |
| `MoveTargetsTest.taskDoesNotEndWhileItsLastMovesWaitForASilentShard` | It counted ten messages that had not arrived. | 10 moved, not 20. |
| `WideTaskAfterLossTest` | It demanded that a task be forgotten, or stop on its sound part, after another part's loss. | Written anew for recovery in place: the task stays listed, ends rightly and moves nothing newer, and no loss undoes its cancellation. |
| `MoveTasksTest`: starts on a queue that was created again | It watched for a call that is no longer made. | The same story, and two more orders of attempts. |

## Tests of the copying salvage

[Recovery in place](recovering-in-place.md) makes no copy, so these could not take their steps.

| Change | Why | Now |
|---|---|---|
| `DeletedCopiesTest`, `LossAmidCopyTest`, two tests of `RepeatedLossTest` and three of `SalvageTest` | They timed a loss by the pages of a copy. | `RepeatedLossTest` has three to six losses, some before the last one's recovery, and demands exactly the live messages in order. |
| `DamagedSurvivorTest` | It demanded that damaged bodies be dropped after 20 s. | Sound messages must not wait, also beside a silent replica. Damaged ones must be kept and reported. |
| `LossTest`, `GoneNodesTest`, `DoubleAcceptanceTest` | They waited for a new subject, or compared subjects. | They wait until the queue serves, and compare eras. The test that a dead-letter rule follows to the new subject has gone. |
| The simulator's starved survivor, as first written | 5 seeds of 60 failed because a replica had moved to a node that was not starved, and survived with more than the ledger expected. | Every node but the two victims is starved. The demands are the same. |

## Tests of the catalog's recovery

| Change | Why | Now |
|---|---|---|
| `CopyOlderThanJoinsTest`: the marked case is gone | It demanded a refusal that [no node can know to give](bugs/catalog-older-than-joins.md). | `ForgottenNodeTest` demands that the forgotten nodes stop and keep their replicas, and that their messages can be served again. |
| `BackupTest`, in `acceptance`: the move to a new cluster resumes its tenant | It demanded that the keys work at once, which was the bug. | The tenant must be suspended first. |
| The simulator's loss that no copy covers waits only for voters to be level | Its first draft waited for learners too, and failed in 3 of 300 seeds. A replica was moving to a node that the fault kept from hearing of it. | Those seeds go on to the loss, with the move under way. |

## Tests that counted a message whose move was in doubt

They failed once a source [no longer showed what its target may have deleted](bugs/deleted-letter-shown-by-source.md).

| Change | Why | Now |
|---|---|---|
| `MovesTest.moveRepeatedLongAfterTheDedupWindowAddsNothing` | It demanded the bug: a count of one, after the target had deleted the message. | The same figure, from the leader's own view. |
| `MoveTargetsTest.messagesThatATaskHasPassedOver…` | It counted a queue while a silent shard may have had ten of its messages. | The same. |
| `CycleListingTest` | It listed a queue whose target's answers were all lost, which now gets 503. | `LeavingMessagesTest` loses only the answers to moves, and demands the exact listing. The 503 has a case of its own. |
| The cut courier of `SimulatedShards` | It sent nothing, but answered as if it might have. | It answers as the router does when no attempt has left. |
| `UndoneMovesTest` | It demanded that a message whose arrival was lost be back in its source. | It must be in its target, once. |

## Scripts that once showed a fault on real processes

These live outside the repository. All were run on `3cbb4f23` by someone who wrote none of its changes. A second reader, a model, compared the replacements with them, and ran none. Each keeps every check, and the first two add some.

| Script | Why it failed | Now |
|---|---|---|
| `status` beside a replica that its leader cannot reach | It cut two nodes apart by giving each a wrong address for the other. Such an edit now [shuts a node out from all](bugs/copy-reaches-original.md#a-copy-that-changed-only-one-peer), so the cluster lost its majority. | A packet filter cuts that one link. The steps and the demand are the same, and `can-stop` must also refuse. |
| An upgrade from 0.2.0 keeps everything | Its last check demanded that 0.2.0 refuse the data, though a node may now go back until the upgrade is finalized. The other 29 held. | It finalizes before that check, and also demands that this succeeds and changes no queue. |
| Dead letters for a dead shard hold up no other tenant | Its set-up counts their sources. In two runs on starved cores a node stalled and lost its leads, and the new leaders [answered 503](bugs/deleted-letter-shown-by-source.md). It passed on 0.2.0, and unchanged on quiet cores. | It stands. A variant for busy machines goes on receiving after a 503, with the same verdict. Its one run met none. |

The independent checker once reported 72 answers from a node whose packets it had cut. Its filter began to track connections only after they had opened, and took whichever end spoke next for the dialler.
So a one-way cut ran the wrong way on some links, which one plain connection showed too. With tracking on from the start, none of 1,253 calls to a cut-off node got an answer.

## A review of the changes for 0.3.0

An AI model that wrote none of them judged the sections from [a node's data](#tests-of-a-nodes-data-and-addresses) to [moves in doubt](#tests-that-counted-a-message-whose-move-was-in-doubt). No person has.
It read the changed tests' differences, and ran what a row says. It knew the deleted tests of the copying and of wide tasks mostly by their names, and read what replaces them.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `RoomForMovesTest` | In part. Its old demand held for 100 of 100 seeds on 0.2.0, and for only 77 now, which looked like a regression. But it rested on the phase of the node's measure of its room. With that shifted, 0.2.0 fails 3 of 20. | **It was not.** Nothing demanded that a full node drop its replica. A second test now does, at 20 phases, for a node that has seen its disk fill. |
| `BalancingTest` | Yes: the number of rounds is chance. | **It was not.** Any small gain made a round, and the whole had no bound. It now has 6.4 s for each round that the load needs, which is the old 32 s for five. |
| `UndoneMovesTest`: two cases of a leader that has not heard of the loss | Their steps needed a copy. | **They had no heir.** `RecoveryTest` has the one of a send again. The other demanded that bodies wait for a copy. The wait that remains for a loss accepted by 0.2.0 has no test. |
| `MoveSafetyTest`, `LossTest`, `DamagedSurvivorTest`, `DoubleAcceptanceTest`, the tests of the copying | Yes, or a right fix made their steps impossible. | Yes. `RepeatedLossTest` demands more. `DoubleAcceptanceTest` compares eras where it compared subjects. |
| The rest of `UndoneMovesTest`, the tests of move tasks, and `ConsoleTest` | Yes. They demanded a copy, a task on each part, or the word "failed". | Yes. Amid a redrive each message must now come exactly once, where it could be in both queues. |
| The marked tests that now state a limit | Yes: each demanded that equal histories end differently. | They hold what the manual says, and guard no promise. |
| `SendToDeletedQueueTest`, `LatePurgeTest`, `RetriedChangeTest`, `RedriveScopeTest` | Yes. | Yes for every answer. The bound of eight questions at a time is in the code, and no longer in a test. |
| `MovesTest`, `MoveTargetsTest`, `CycleListingTest` | Yes. | Yes: the same figures, and the 503 has its own case. |
| The Raft module's tests, `DataOwnershipTest`, `SiteTest`, `CopiedClusterTest`, `BackupTest` | Adapted to a call, or they demanded the bug. | Yes. |
| The simulator's `Redrives`, the harness, and `failed-seeds.txt` | No check was eased. | Stricter: a send with no answer may no longer be stored twice. One seed was added, and none taken out. |
| The references of `SignatureFuzzTest` and `FramingFuzzTest` | They knew none of the new forms. | They allow only those forms more. |

Some fixes had tests that nobody had seen fail. With the code of 0.2.0:

| Test | Result |
|---|---|
| `InitCommandTest` | 24 of 56 cases fail, among them the alias, the spellings of a host and `1.10`. |
| `DataOwnershipTest`, its cases of unmarked data | The three that demand a refusal of data that cannot be judged fail. |
| `CopiedClusterTest` | The join after a move fails, and so does the copy that changed one `peer`. |
| `LocalDiskTest.powerCutInTheFirstStartOfAnEmptyNodeSetsNothingAside` | It fails. |
| `ContainerTest`, a start as another user | With only the old `DirectoryLock` put back, it fails: the node may not set the time of `data/lock`. |

## A founder that could not be ready

`CopiedClusterTest.aFounderAtNewAddressesGetsNoLinkWithAJoinedNodeOfTheOriginal` failed once, on a machine with four times as many runnable threads as cores: node 1 never became ready.
The test joins a second node to a cluster of one, stops the first, and restarts it where the second must refuse it. About 3 s after the join the second node has a vote, and the first is then rightly unready without it.
So the test raced the planner. 0.2.0 behaves the same: with the stop held back until then, its node 1 was not ready after 25 s. The test now waits for that node to answer and, as a second reader asked, for the refusal in the log before it demands that there is no link.

In the same run `StockClientsFailoverTest` found that the lead had moved before it could kill the leader. That is its set-up, and a starved leader is meant to hand over. It was left as it is.

## Tests that read a stored payload

They failed once payloads were [encrypted by default](encryption-at-rest.md). A second reader, a model, found them as strict: each equality stays, or follows the new feature.

| Change | Why | Now |
|---|---|---|
| `StoredFormsTest`, and three tests of `EscapedBodyTest` | They compared a payload's bytes, which now differ for each encryption. | They decrypt it first, and demand the same bytes as before. `PayloadCipherTest` pins the encrypted form. |
| `LostBodyTest` | It finds the bytes to damage by the body's text. | Its queue has encryption off. |
| `LimitsTest`, `QueuesTest` | They demanded that encryption be refused, and reported as off. | It is accepted and reported as on. An unknown key is refused. |

## A client that kept drawing the cut-off node

Seed 3001283 failed with "the queue serves". To leave a survivor behind, the run cuts it off, and meanwhile makes calls through nodes that it draws at random. The cut-off node rightly refuses each after 10 s.
All 30 refusals of that phase came from it, and the last six in a row spent the 60 s that a call may take. So the test was wrong. A first replacement added the refusals' time to the deadline. A second reader, a model, found that less strict, and proposed to go on through the other nodes within the same 60 s.
That one is in the tree. It changed the draws, and seed 3000032 then [showed a bug in the product](bugs/moved-message-came-twice.md). Both seeds are kept.

## A receipt that had to be refused

`UndoneMovesTest` demanded that the receipt of a lost arrival be refused, since its message came again as visible. That was [the bug](bugs/lost-arrival-lost-its-lease.md).
Its replacement demands that the message stay hidden, that the receipt delete it, and that it stay deleted.
A second reader, a model, found it as strict. It has the same four cases, and still accounts for each message once: ten by the count and their receipts, two by their bodies. Its neighbour demands that a replaced receipt be refused.

## Scripts that look for a body on disk

Three scripts outside the repository find a message's bytes by its text: those for a survivor's tail that took subjects, for one damaged body through drains, and for a lost dead letter.
With encryption on by default they cannot set themselves up. They pass with `SqsManagedSseEnabled=false` on their queues and no other change, which is what the encryption's author and its tester both proposed.

A later reader ran these three, and the replacements for `status` beside a cut replica and for the upgrade from 0.2.0, beside their originals. Each original fails just where this page says. Each replacement keeps every check and passes.
The two that flip a bit now say nothing of an encrypted body.

## A test that demanded a forgotten call

`RetriedChangeTest.anotherAccountsFloodOfChangesPushesOutOnlyItsOwnNotes` ended by demanding that the flood's first call be made again, which was [the bug](bugs/flood-forgot-a-change.md).
It now runs twice: unchanged on a cluster that is not finalized, and on a current one, where that call must be remembered.
A second reader, a model, found it as strict: the flood and every other assertion are unchanged, and the new one is an equality.

## A recorded tag that fair queues changed

`StoredFormsTest` failed on one line: a standard queue's message now has its group in its tag, [once the cluster is finalized](fair-queues.md).
The recording is untouched. The test now runs twice: against all of it on a cluster that is not finalized, and with that one tag changed on a current one.
A second reader, a model, found the tags as strict: one line differs, by a hash that the recording already has for the FIFO queue. But it had come to accept a payload whether or not it was encrypted. It now demands encryption exactly when finalized.

## Late receives

A second reader, a model, found the first as strict, since each assertion is still an equality, and the third rightly gone: two tests of its purpose now pass, one with 100,000 retries. The second demands less than before, and so is a limit and not a fix.

| Change | Why | Now |
|---|---|---|
| `RetriedReceiveTest`, `ReceiveOrderTest` | They demanded `UNAVAILABLE` for an attempt that its retry had ended, whose text blames the majority. | They demand `OVERTAKEN`, which is a 503 too. |
| `lateAttemptOfANamedReceiveWithNoIdClaimsNothing` | It was expected to fail, and demanded [the impossible](bugs/named-receive-has-no-order.md). | Its successor demands the remedy. |
| `RetriedReceivesTest` | It tested the merging of lists that are gone. | Deleted. |

## Tests that a fix outdated

| Test | Why it failed | Now |
|---|---|---|
| `PeerTest` | It demanded a gap from a new process's late first frame, which [is now dropped](bugs/late-first-frame-makes-a-gap.md). | It demands the drop, and a gap from a frame that is ahead. The known process's frames must cause neither. |
| `SilentCatalogTest`, under a stale route | The node now borrows a route from the queue's leader, so no call waited. | Borrowing is cut off too. The assertions are unchanged. |
| `PurgeAndMovesTest`, a move that is held back | The source's leader now [finds its links slow](slow-nodes.md) and hands over. Its heir made the move before the purge was answered, which is allowed. | Links are not timed in that test, whose assertions are unchanged. Each seed catches `purged-move-arrives-late`. A second test demands the heir's move in the first count after the purge. Stopping the probes only after the set-up did not do, since they then looked overdue. |
| `CreditTest.belowSaturationNothingWaits` | Its start is saturated. With no ration at all, turns take 15 ms at first and stay large for 2.3 s. A [first ration of 32](admission.md) binds then, as it is meant to. | No call may wait for a turn in the 25 s after a start of 5 s. That excuses such waits at the start. Waits for credit and refusals count throughout. |

Each was changed by someone other than the author of the fix. The last two are [judged below](#a-second-reading-of-the-last-changes). A second reader, a model, found the others as strict: the first keeps its two assertions and adds four, and the second only restores its premise.

## The tests of pacing

`PacingTest` became `AdmissionTest` when [pacing was removed](admission.md). Its limits on latency and refusals are unchanged, and a flood must now keep 95% of the model's capacity, where it had to keep 25%.
Five tests of the pacer's own rules are gone: two of the usual rate, and one each of the flood ratio, the five minutes and the reprieve. So are the assertions that pacing had begun, and a burst that lasted until then now lasts 3 s.
`SimulationTest` demanded a flood that ended paced, and now demands one that ended waiting for turns.
`LoadModel`'s engine was a queue beside the loop, and now costs the loop its time, as a real one does. Its count of calls that waited is now of credit alone.
A second reader, a model, found it weaker. Every "nothing waits" was blind to a wait for a turn, and one count over a run had become a gauge read at its end. Three of the five deleted tests demanded only that a quiet tenant be spared.
The model now adds up the calls in line each millisecond, and those three tests are back. All pass.

## A seed that destroyed every copy

Seed 3000050 failed with "every message is delivered" once the recall's new call had changed its timing. Between two losses it flipped bits in five bodies on nodes 3 and 4, and then wiped nodes 1 and 3.
No good copy was left, so the test was wrong. It now has the nodes check and repair their bodies before each such loss, and demands three good copies. Applied only after those flips, that made the same history pass.
A second reader, a model, found it as strict: it removes no assertion, and adds one. Rot and two wipes together are outside the fault model. The price is that this phase no longer meets a survivor with hidden rot.

## An overload that allowed no refusal

`SlowNodeTest.moreWorkThanTheNodesCanDoMovesNoLeadAndMarksNobody` demanded that no send fail, and arrived beside the rule that refuses a call after a second in line.
It now allows refusals until 3 s after the overload, and none later. The class's other tests still allow none.
A second reader, a model, found that it excused a failure of any kind. It now excuses only `OVERLOADED`, and passes. Their number has no bound.

## A FIFO group after a lost move

`UndoneFormerMovesTest.fifoGroupGetsThemBackInOrderAndALaterLeaseIsKept` demanded that ten returned messages be delivered while a worker held the eleventh. That was [the bug](bugs/former-moves-were-lost.md#a-fifo-group-had-two-workers).
`fifoGroupGetsThemBackInOrderOnceALaterLeaseHasEnded` has the same history and both assertions, with the delete first, and demands an empty receive before it.
A second reader, a model, found it stricter, and so are the three tests that lost their marks beside it. None returned more messages than a group remembers. One now does, and passes.

## An overworked thread's clients

`AcceptorTest.anOverworkedThreadGetsNoConnections` used two like threads, between which clients are no longer shifted. It now has a node's own two pools, and first waits until all clients are on the shards' thread. Its assertions and its time limit are unchanged.
A second reader, a model, found it as strict: the new wait shows that the thread would get the clients if it were not overworked.

## Tests of handshakes, widening and an exhausted replica

`NewcomersTest` was rewritten, and one case of `ClientTlsTest` removed, when handshakes moved onto the loops. `AutoWideningTest` now reports a load, since only a saturated leader widens. They are [judged below](#a-second-reading-of-the-last-changes).

`StreamWritesTest.anExhaustedReplicaSpendsNothingOnMoreThanItCanHold` only gained seeds. Three of twelve had shown an old bug: a new leader spent an exhausted follower's reserve.

## Handshakes in spare time

The share for handshakes moved from `Newcomers` to the thread, and its size changed on purpose. So the two tests of that share are now cases of `BackgroundTest`.
The test of a long line keeps every assertion, with turns that give it the old rate. Another host must now be among the first 8 served, where it was the first 19.

## A second reading of the last changes

A model that wrote none of them compared old and new. Each tightened test passes on unchanged product code.

| Change | Verdict | Now |
|---|---|---|
| `CreditTest.belowSaturationNothingWaits` | **Weaker.** It excused any wait for a turn for 5 s, so a ration that began with no overload would have passed. Calls wait only in the first second, and only at 97% of capacity or more: none does at 95%. | The excuse is 1 s, in which 95% of capacity must be served. A second test makes the old demand, from the first call on, at 95%. At 99% the product no longer meets it. |
| `NewcomersTest` | **Weaker** in one point. The old one held the limit of 4 s to within 100 ms, and the new one would have let clients be turned away seconds sooner. The rest demands more. | That bound is back, and later clients must still be served. |
| `ClientTlsTest` | The case tested a line for a thread that is gone. `NewcomersTest` bounds the handshakes that are half done. | Unchanged. |
| `AutoWideningTest` | As strict: every assertion stays. But all nodes report one load, so nothing showed that the leader's counts. | A case with an idle leader among saturated nodes. |
| `PurgeAndMovesTest` | As strict. With `purged-move-arrives-late` planted again, all three seeds fail. | Unchanged. |
| `BackPressureTest`, which nobody had changed | It no longer caught `credit-dies-with-leader`. The credit of 18 sends did leak, but the test ended before the route's next audit. | It runs one second more, and catches it. |

## Bursts that leave a queue narrow

A saturated queue must now be served at its rate within 10 s, so it is widened after about 5 s and not 30. The bursts of `AutoWideningTest.burstsAndLoadsThatOneNodeCarriesLeaveItNarrow` went from 20 s to 4, and the first test's wait for a widening from 45 s to 9.
That is a changed promise, and no mended test.

## A quiet message that the leader did not have

Seed 2710266 failed `fairness`. After a cut, a node led the state store for 94 ms while its stream lacked the quiet message, and it answered all three receives.
That is by design: receives go on while the stream has no leader, so a receive with messages to give waits for no barrier.

`QuietGroups` now leaves out a receive if the state leader's stream lacks the message as the call begins or ends. Any three others must still take it.
The new planted bug `no-group-is-noisy` shows that the check still fires.

## A second copy that moved twice

A starved `rolling-upgrade` resent five messages over 315 s after their first send, which rightly made copies. Each original was deleted, and its copy was dead-lettered and redriven unseen.
The checker excused such a copy after one move, but called it invented after two. It now follows it. `MoveCheckTest` shows that the same history with a resend inside the window still fails.

## A count that kept a stale route

Seed 9711049 failed `KEEPS_SERVING`. The simulator's scrape counted a queue by the route from a listing, and took `STALE_ROUTE` for a failure. A gateway fetches the newer route, as the simulator's other calls do.
This one now does too, within the same six tries.

## A dead letter that was deleted by its ID

25 of the first 100 seeds with [removals](finding-one-message.md) failed, since `MoveCheck` looked for a dead letter's end only among deliveries. It no longer demands one that a delete by ID may have taken.

## A second reading of the checks of moves, fairness and load

A model that wrote none of them compared old and new in git. It ran nothing, and changed no test.

| Change | Verdict |
|---|---|
| `QuietGroups` | **Weaker than needed.** The old check was wrong, since a receive chooses from the local stream. But the seed needed an excuse of 94 ms, and this one has no bound and needs no fault. A leader that stayed behind would pass, though `Steering` should soon replace it. |
| `MoveCheck`, a late resend | As strict for a message that can have no copy. One that can was already excused from "both deleted and moved", and now is after a second move too. A test holds each side of the window. |
| `MoveCheck`, a delete by ID | As strict: a history with no removal is judged as before. A refused delete and a redrive excuse nothing. A delete of unknown outcome excuses its one message, as it must. |
| `Wire.onListedRoute` | As strict. The listed route is given up only for `STALE_ROUTE`, and there are six tries in all, as for other calls. |
| `AutoWideningTest` | **Weaker** for bursts, on purpose, and stricter for the wait. No rule can widen within 10 s and also sit out a burst of 20. So a saturating burst of 5 to 20 s can now widen a queue for good. |
| `MoveLedger` | Stricter: an excuse for doubles is gone. Only the new seeds with removals redrive by ID. |
| `ChainsOfMovesTest`, for `lossOfFourShardsLeavesAMessageThatMovedThreeTimesOnce` | Its assertions are stricter: the right queue, and every count. But it is **not the same history.** Its first case has the same lags and order, with 10 messages for 20, and the third move is a dead letter where it was a redrive. None of its chains has two redrives in a row. The old test is therefore back, unchanged. |
| `NewcomersTest` and `BackgroundTest`, handshakes in spare time | Stricter on handshakes that are half done (16, from 99) and on another host's place. The shares changed on purpose, and are held to within 0.01. They are now checked on `Background` alone, and not with a crowd on a loop. |
| `LeadShareTest` | It follows a changed rule, a quarter at a time, and each assertion is still an equality. The share may take 13 s to reach zero, where it had 9. |
| `LingerTest` | **Weaker,** on purpose: calls of 20 ms may now take 32, where they had 22.5. It also demands the long turns that this pays for. |

The limit that came with `QuietGroups` in [the manual](../docs/apps/fair-queues.md) hides no fault: nothing is lost or answered wrongly, and the only cure is a barrier before each receive of a fair queue.
So it is a choice, and no impossibility. It names only a failover, but holds whenever the serving node's stream is behind.

## A delete that was repeated for ten minutes

At each stage `rolling-upgrade` repeats one delete of every earlier stage, and demands that it succeed. The promise is for five minutes, and the resends beside it already stopped at 270 s.
At full size the scenario took 11 minutes (seed 553940), and a repeat was refused at 486 s. The checker, which holds each delete to the five minutes, found no violation.
A delete is now repeated for 270 s from its first. Receipts of every stage must still change visibility in all later ones, and delete their messages at the end.

## A sender that changed its SDK between attempts

`impatient-clients` (seed 953197) found one send stored twice. Its first attempt was given up at 171.918 s, the clients turned patient at 171.93 s, and its retry began at 172.019 s.
Turning patient also gave every sender the harness's own `User-Agent`, so a call that had begun as C++, with a doubtful ID, went on with a unique one. No SDK does that.

The history does not hold the header, so both cases were tried on one node: a retry, and then its late first attempt as C++. With both as C++ the late one got 503. With the retry as `tideq-client` it was stored again.
Senders now keep their SDK to the end. The checks are unchanged.

## A change of another subscriber's copy

Seeds 5300162, 5800216 and 5800332 failed `order of changes`. `ChangeOrder` knew a message by its key, which all the copies of a publish share.
So a change in one queue seemed to overtake a repeat in another. It now goes by part and sequence, as the record does. With that change alone the three pass.

It is stricter too, since another queue's change no longer excuses a refusal. `ChangeOrderTest` shows that it still fires for one message, across its leases.

## A bound on the excuse for a quiet message

Outside a storm, `QuietGroups` now excuses a leader that lacks the message for 600 ms, which is the bound on that stall.
A storm still has no bound: it can keep the stream from a majority while the state store serves. No planted bug tries the new bound.

## A lead that was passing between two healthy nodes

Seed 5801571 failed `stall`: 2 s after node 3 went deaf, no other node led a group. Node 3 had not led it. Node 4 had just handed it to node 1, which was elected 0.8 ms before the check and had yet to commit.

`StallBound` now lets a group have no leader at that instant if others than the victim lead it both 100 ms before and 100 ms after. The victim's leads must be gone as soon as before, and every call has the same bound.

## A second reading of the last five

A model that wrote none of them compared old and new in git. It ran nothing, and changed no test. Since `5217e075` no other check in the repository has been eased.

| Change | Verdict |
|---|---|
| `rolling-upgrade` | As strict as the promise, but for its last 30 s. The 270 s count from before the first delete, so no first delete is left out, and the checker is unchanged. |
| `impatient-clients` | As strict, with no check touched. Doubtful senders now stay so to the end, which tries more. The cause was inferred from the times, and shown on one node: the history could not prove it. |
| `ChangeOrder` | Stricter. A part and a sequence name just the record that keeps the changes. Copies in other queues had both accused and excused. |
| `QuietGroups` | Stricter than before, and 600 ms is the bound of "state led without its stream". **Still weaker than the original in a storm,** where the excuse has no bound. Outside one, only a receive that finds the leader level restarts the 600 ms. |
| `StallBound` | As strict for the victim: it may not lead at 2 s, and a group that no other led at 1.9 s has no excuse. A needless election of under 200 ms between healthy nodes now passes this check, but not the bound on calls if it delays them. The fault lasts as long as before. |

It also read the wrapper for [the scripts that look for a body on disk](#scripts-that-look-for-a-body-on-disk). That adds one attribute to each `CreateQueue`, and runs them unchanged.
It still fails when it should: through it, one of them found the fault that `4a78966f` mends. The independent check's changed rules have [their own reading](the-last-independent-check.md#a-second-reading-of-those-changes).

## Checks made strict again

The reviews above had left these weaker than their originals. No product code changed. The simulator passed 2,110 seeds with them, from every family.

| Check | Now | That it fires | Still let through |
|---|---|---|---|
| `StallBound` | `OtherLeaders` excuses a group with no leader only if each term that ended did so after a `TakeOver`, overheard on the network. | `OtherLeadersTest`: an election as short as a handover fails. | |
| `QuietGroups` | In a storm the excuse ends once the leader has lacked the message for 3 s in all while the stream had a majority. That is the bound of faults on top of each other. | `LagExcuseTest`. No planted bug tries it. | A stream with no leader counts as having no majority. |
| Empty receives | `EMPTY_MEANS_EMPTY`: none between a message's acknowledgement and the start of the call that gets its first delivery. An overlapping receive that claimed nothing is no excuse. | `EmptyReceiveCheckTest`, and `empty-from-a-lagging-stream` | FIFO queues, delays, redeliveries, and moved or published messages. In the simulator also widened queues, since its receives ask one part. |
| Hand-backs | The simulator hands redeliveries back too, and tells the checker when. Such a delivery voids the receipt before it, from then on. | `ReceiptCheckTest` | |
| Rot before a loss | After the repair and its audit, bodies rot unseen on a survivor if another survivor has a copy. | With that condition taken out, 3 of 12 seeds failed. | It needs over three nodes. A lone survivor's copy has no spare. |
| `Repeaters` | Each repeated call has a body of its own, and a search must find just the first copy. A repeat fails only as `OVERTAKEN`, or for want of a majority, room or a route. A lone attempt is never `OVERTAKEN`. | `refused-resend-stored`, in 3 of 16 seeds | |
| The harness's doubtful senders | They no longer repeat as boto3, which stored what a wrong refusal had not. "An equal message is stored" is recorded as an acknowledgement with no ID. `late-attempts` counts the queue right after it. | `RecordedClientTest` | Of a batch, that refusal vouches only for the first message. |
| `rolling-upgrade` | At full size, the first stage's deletes are also repeated at 299 s. The checker allows a refusal only if it ends after 300. | | |
| `LostBodyTest` | Default settings. It finds the encrypted body's record by its size. | It demands that `shard verify` fails. | |
| `CreditTest` | The old demand, that nothing waits at 99% from the first call on, holds if the leader is known. If it is not, the first second's waits must be under 0.5 ms a call. They are 0.3. | | Those waits |
| `SlowNodeTest` | No send is refused before a second in line, or later than 1.5 s after the overload. Meanwhile the nodes serve the 1,100 a second at which a new test refuses none. | It fails if calls are refused after 300 ms. | |
| `RoomForMovesTest` | `OverrunBallastTest` makes the old demand. It fails, and is marked as [a known bug](bugs/device-with-no-room.md). | | |
| `SendToDeletedQueueTest` | Exactly eight of a burst's questions are answered in the first round trip. | It fails with a bound of 80. | |
| The wait for a loss that 0.2.0 accepted | `SweeperTest` demands that bodies stay while their subject awaits its copy, and go after. | It fails without the wait. | |

`StockClientsFailoverTest` chose its clients' node by who led, and demanded the same leader once they were busy. But starting them can starve that leader, which then rightly hands over.
Each client now calls both other nodes, and whichever node leads once they are busy is killed. Every run whose node survives is judged as before: three runs, or usually six.

Not done: the loss of a device's own cache under `O_DIRECT`, which takes other hardware.

## Three checks of the simulator that asked for more than is promised

| Failure | Cause | Change |
|---|---|---|
| Seed 1881 on `342fae93` broke `EMPTY_MEANS_EMPTY`. | A new leader's log was cut short, and it set messages aside for a second while it repaired them. The promise excepts a message that cannot be read, and the check did not. | In the simulator, a message is excused from a disk's damage after its send until all copies have been audited. That covers more than the messages that were hit. An independent reading asked for that end, which the first version lacked. |
| None of the 100 seeds of accepted losses had rot on a survivor. | Few stories can have it, and a change of the code had shifted them. | The same 100 must pass, and further ones too until it is met, up to 500. |
| Seed 7000489 never became sound. | [An old disk that cannot be judged](bugs/sound-old-disk-diverged.md) | The operator empties it. |

## A refusal that the manual states, and the simulator did not know

Seeds 1012034 and 5015033 on `5963c485` said that nothing had overtaken a refused change. Both had set 4 s, released the message, and over 1.5 s later asked for 4 s again with no ID.
That is the same bytes as [a held first call](bugs/held-change-with-no-id.md), and the manual says that it gets 503. `ChangeOrder` allowed that refusal only after a longer timeout, since nobody had told it of the fix for releases.
It now allows it after a release too, for a timeout that the lease has had. `ChangeOrderTest` has both sides. With that change alone, both seeds pass on that commit.

## Three changed checks, tightened

An independent reading found each less strict than it could be. No limit, workload or seed changed.

| Check | What it let through | Now | That it reaches no further |
|---|---|---|---|
| `FifoQueueTest`, a batch after delays | The old demand was wrong for 20,000 groups, but was dropped for one too. | The first receive must be full at 1 and at 127 groups. | |
| The excuse of `EMPTY_MEANS_EMPTY` | Any damage excused every earlier message of every shard, until the audit. | Only while the damaged node serves that shard and knows of a missing body there, and for a second more. | `DamagesTest`: not another shard, a sound node, a later send, or after the repair |
| Emptying an undecidable disk | Any divergence of a node that had once got a disk from before any group's loss. | Each diverged shard had a loss since that disk, the replica is still in the disk's era, and the leader's lineage begins after that era, at a snapshot from before finalizing. | `OldDisksTest`: not a later snapshot, a lineage that reaches back, or a replica that caught up |

Still let through: meanwhile, that shard's other messages from before the damage. The simulator sees a count of missing bodies, and not which were set aside.

Stories shift with the code, so the two seeds were run on `342fae93` with these checks. Seed 1881 passes, and fails with the excuse taken out. Seed 7000489, with the donor's fix, passes and empties one disk.
The code of that day passed 1,000 seeds: plain, fair, with accepted losses, with topics, and upgraded from both releases. One of them emptied a disk.

## Scripts of earlier bugs that were replaced

An independent test judged three earlier replacements. None was as strict, so it wrote stricter copies, which pass on `5963c485`.

| Script | What the replacement let through | The stricter copy demands |
|---|---|---|
| `retries` | A build that refuses every doubtful retry | 200 and one message if the first attempt never came, with a dedup ID, and for PHP 8.3 |
| `silent_resend_duplicates` | Any answer to Kotlin, even a 4xx for a stored send | 200 or 503 |
| `upgrade_keeps_everything` | 503 for all 12 SDKs | 503 only for the five with doubtful IDs |

Four more scripts failed. `gone_replicas_return` is right: [the product](bugs/gone-replicas-served.md) breaks `NOTHING_LOST`, since the two nodes acknowledge sends which the shard then lacks.
That test found the other three outdated, and replaced and ran them. A model that wrote none of them then compared each with its original, and ran nothing.

| Script | Why it was outdated | The replacement's runs | Second reading |
|---|---|---|---|
| `old_retry_rules` | A second clone's send equals a silent repeat, and gets the documented 503. | Passes on `5963c485` and `b58331c9`. Fails on 0.2.0 and 0.3.0. | **Gives up one demand,** the second clone's 200, which no build can meet along with `silent_resend_duplicates`. The rest is as strict: stored equals acknowledged, and two messages in the end. |
| `dead_letter_before_its_queue` | A re-creation waits 3 s before it picks a shard, and so avoided the dead ones. | Passes on `5963c485`. Fails on `b58331c9`. | As strict. The verdict is unchanged, and it also demands letters under way. If its timing misses, it exits with 2. Like the original, it would not notice one lost letter. |
| `deleted_letter_shown_by_source` | The target now asks its source first, which the cut prevented. | Passes on `5963c485`. Fails on 0.2.0. | As strict. The verdict and the cut are unchanged, and it exits with 2 if the source was never in doubt. A cut from before the target's question is no longer tried. |

Seed 62771 on `15a9cd92` failed the same check. A FIFO message had been released, and another call's release of it was refused as lapsed. The network then repeated that call, which was called overtaken.
A lapsed release leaves a blank stamp after its own, so that it cannot pass for the release that was made. Its repeat gets 503, as that of any lapsed change does, so only the verdict's name differed. `ChangeOrder` now allows that one case, and with that alone the seed passes.

An independent reading found the two tightened excuses still wider than their promises. `Damages` excuses by shard and not by message, though it excused nothing in 400 seeds. `OldDisks` moves its end of version 7 on whenever an old backup boots. Both are left so.

An independent reading of `CensusCheck` found two gaps, which are older than its last change and still open. Both concern a message whose send had no answer: it may be listed, skipped and listed again, and it may be listed after a purge.

## A test of transfers that forbade too much

`aDeadLetterThatOneRunCouldNotListIsNamedByTheNext` forbade listing from the start. Such a key now falls back to counts, so the test forbids it in mid-run. An independent reader saw it still fail with its bug put back. The old case yields a count, and no longer the letter's ID.

## Three tests that met the spare segments

A tester (a model) read all three. The second and third are as strict. The first did not count the spares in `reserve/`, and now allows three files in both folders together.

| Test | Why it failed | Now |
|---|---|---|
| `LogTest.idleNodeWritesNothing` | An idle node keeps two spares, where it kept one. | It allows three files in `log/`, and still no write. |
| `ReclaimTest.writerWaitsOnADeviceWithNoRoomAndGoesOnWhenThereIsSome` | The writer no longer waits, since it has spares. | It first fills those with live records. |
| `RepairTest.anInterruptedSnapshotKeepsWhatItFetchedAndSkipsWhatIsReleasedMeanwhile` | It counted 719 fetched bodies of 1,000. Its storage took every copy made during an evacuation for that evacuation's, and one now overlapped the fetch. | A copy is told by its caller. The test is unchanged. |

A fourth failed, and was not changed: the set-up of `ColdReadRacesTest.redrivesThatBeginTogetherReadNoMoreThanTheirBudget` had its 28th send of 1 MB refused, though each waited for the one before.
The spares had only shifted the seed, and 1 seed of 100 met it. Both followers had synced the last body before the leader, whose log then counted that one record as a backlog, since it was over half the log's cache.
Now one such record does not count, and two do: `LogTest.oneRecordIsNoBacklogHoweverLargeButTwoAre`. The log can then spill one more record onto the heap. On real nodes it takes a command of over 4 MiB, and was not seen.
