# Past stalls, as cases that outlive their rules

**Decision.** Before admission and the choice of leaders are redesigned, each stall that their rules answer is held by a test. The new ones, in `StallsTest`, run whole simulated nodes that have a ceiling,
and judge only what clients see. No behaviour of the product changed.

## The problem

The packages `routing`, `hosting`, `control`, `health` and `election` have some ninety time constants, and each answers a stall that somebody met. Most have a test. But those tests would not survive a redesign, or would not notice its mistakes:

- `AdmissionTest` and `CreditTest` put real routers before a model of an engine, with no Raft. So nothing showed what admission and leads do to each other.
- `SlowNodeTest` and `LeadShareTest` ask whether a node is marked slow, and not how long a call took.
- [The bounds on stalls](bounding-stalls.md) are met by nodes whose work takes no time, so a backlog is free.
- A full link was a fixed delay that the test switched on by counting leads.

## A capacity

| Question | Chosen | Why not the other |
|---|---|---|
| What costs time? | Each batch, message and byte, at both ends, and each client's call | By the task, a frame of 200 calls costs as much as a timer. With a price for the batch, long turns are cheaper by the call, as [on real nodes](admission.md#what-a-quiet-tenant-needs). |
| Whose time? | One core for all loops of a process | The stalls were mostly seen on one-core nodes. `chargePerTask` still gives each loop its own. |
| When is it paid? | After a turn's tasks, and before its output leaves | Beforehand the cost is not known. After the output, a call would not wait for its own work. |
| A link | A queue for each direction, with the transport's two limits: congested, and losing batches | A formula for the departure time cannot stand still while the peer is paused. |

With no capacity set, 24 seeds of eleven families gave the same digests and the same traces, line for line.

**The rig** has three nodes and six shards, or six and twelve, in three zones. Ten tenants and a quiet one offer 55% of the ceiling, and each job is a send, a receive and a delete. Every case also checks that no message is lost or stored twice.
A closed loop carries 1,350 jobs a second on three nodes, and 2,650 on six. Those figures are fixed in the rig, so that a faster or slower product gets the same load.

**What it is not.** The prices are guesses, about nine times a real node's, which keeps all cases to about 50 s of one core, not counting the compiler. The ration's least size of eight calls therefore makes far longer turns than on real nodes, and the figures for floods are probably too bad.
Clients stand connected. There is no dialling, TLS, compiler, collector or lingering, and the first of those is the largest cause of real stalls. Reading the log and applying entries are free, so a catch-up costs only its bytes.
A cut link loses what it is given, where a real one first fills. So a case that passes here is no claim about real nodes.

## The cases

"Seen" is the range over seeds 1 to 6, and CI runs seed 1. Each bound was then set somewhat beyond the worst of those. Times are in ms, of sends and deletes through healthy nodes. Outages include the return, and 13 s after it.
The targets are for clients that stand connected, and **bold** ones are missed. Unless a row says so, no call may be refused, and goodput must stay at the load.

| Case | Slowest: seen; bound | Quiet p99: seen; bound | Leads moved: seen; bound | Target |
|---|---|---|---|---|
| Calm | 12 to 14; 20 | 10; 15 | 0 | |
| All freeze for 0.7 s | 895 to 919; 1,000 | 766 to 829; 950 | 0 | **900** |
| A kill | 44 to 56; 100 | 24 to 32; 50 | 4; 6 | 250 |
| A return with an empty disk | 46 to 59; 100 | 27 to 36; 50 | 4; 6 | 250 |
| A pause | 354 to 412; 500 | 34 to 57; 100 | 2 to 6; 8 | 500 |
| A power cut | 356 to 408; 500 | 42 to 55; 100 | 4; 6 | 500 |
| A node hears nobody | 376 to 584; 700 | 45 to 73; 120 | 4; 6 | 600 |
| Nobody hears a node | 351 to 430; 500 | 45 to 54; 100 | 4; 6 | 600 |
| One pair is cut, and both keep their clients | 1,130 to 1,180; 1,400 | 483 to 902; 1,100 | 0 | 1,500 |
| A zone of six nodes is cut off | 380 to 435; 500 | 56 to 76; 120 | 8 to 10; 12 | 500 |
| A rolling restart | 136 to 267; 350 | 94 to 106; 140 | 11 to 14; 18 | **150** |

Goodput is judged over a whole case. The target of 95% in every 5 s of a zone's cut is implied only by the slowest call.

No lead may move in an overload, and no group may have an election, but for the row with a weak node. Goodput is a percentage of the ceiling.

| Case | Goodput: seen; bound | Quiet p99: seen; bound | Others' slowest: seen; bound | Refusals: seen; bound | Target |
|---|---|---|---|---|---|
| A closed loop, three nodes | 99 to 102; 95 | 192 to 214; 270 | 306 to 712; 900 | 0 | |
| The same, six | 97 to 100; 95 | 185 to 218; 270 | 254 to 501; 900 | 0 | |
| Twice the ceiling | 89 to 90; 86 | 303 to 334; 420 | 1,408 to 1,497; 1,800 | 5,047 to 5,191; 6,000 | **95%** |
| Three times | 83 to 85; 80 | 355 to 479; 600 | 1,418 to 1,806; 2,200 | 10,949 to 11,865; 13,500 | **95%** |
| Five seconds after that | 54; 53 | 9 to 11; 15 | 12 to 14; 20 | 0 | Calm within 10 s |
| Twice the ceiling, and one node has 60% of its core | 45 to 54; 42 | 1,519 to 2,105; 2,600 | 4,196 to 6,201; 7,500 | 5,374 to 7,427; 9,000 | **No election.** Seed 1 has two, which move no lead. One hand-over is allowed. |
| 2,000 jobs at once, just after a kill | 68 to 72; 65 | 581 to 644; 800 | 1,072 to 1,394; 1,700 | 791 to 1,097; 1,300 | No further election |
| One tenant floods | 106 to 108; 95 | 319 to 438; 550 | 481 to 572; 720 | Only the flood's | **A quiet p99 of 20,** with goodput of 91 |
| Four tenants flood | 102 to 106; 95 | 376 to 437; 550 | 515 to 587; 720 | Only the floods' | **The same** |

A slow node has 8 s to give way. Then its clients leave, and the next 4 s count. The target is twice the calm p99, so 20, and **all four miss it**: two nodes then carry the load of three.

| Case | Slowest: seen; bound | Quiet p99: seen; bound | Leads moved: seen; bound |
|---|---|---|---|
| A node's links take 20 ms each way | 52 to 60; 80 | 45 to 53; 65 | 0 |
| They carry 50 KB a second | 688 to 1,284; 1,600 | 84 to 108; 150 | 0 to 2; 3 |
| It has a quarter of its core | 47 to 1,211; 1,600 | 41 to 226; 300 | 0 to 2; 3 |
| Its syncs take 25 to 50 ms | 38 to 46; 60 | 35 to 37; 48 | 0 |

These count from their start, and must move no lead.

| Case | Slowest: seen; bound | Quiet p99: seen; bound |
|---|---|---|
| One disk stalls for 600 ms | 12 to 13; 20 | 9 to 10; 15 |
| All links take 30 ms each way | 134 to 138; 170 | 132; 160 |
| All links are full, and carry 39 to 41% of the ceiling | 854 to 1,138; 1,400 | 767 to 1,029; 1,300 |
| All syncs take 10 to 20 ms | 49 to 53; 70 | 40 to 44; 55 |

**Two finds.** One weak node in an overload takes goodput from 90% to about half, though the three still have 87% of their cores. We did not trace that.

Slow nodes first had 5 s, and calls through them counted too. With narrow links or a quarter of a core, calls of 4.3 to 5.3 s then still ended in the window, in eleven runs of twelve, and narrow links also got up to 74 refused.
Even at 8 s those two have not settled. We did not trace it. The redesign should shorten that grace.

## Do the cases notice a rule's loss?

Each rule was switched off alone, and the cases nearest to it were run on seed 1.

| Switched off | Result |
|---|---|
| The relay | **Caught** by one pair's cut: 7,591 ms, and 366 refusals |
| Refusal after a second in line | **Caught** by three times the ceiling: 2,608 ms |
| The ration | **Caught** by three times the ceiling: a quiet p99 of 734. Beside a flood it made no difference: 435 against 438. |
| A node's cutting of its share | **Caught** by slow links (103 ms) and narrow ones (48% goodput). A starved node and a slow disk still lost their leads. With narrow links the slowest call was in fact quicker without it: 175 ms. |
| "Only calm peers count" | Missed at first, with figures unchanged: an even overload slows all nodes alike, which is [an old wrong guess](steering-the-leads.md#slow-or-only-busy) made again. The weak node was added for it, and **catches** it: four leads move. |
| No shedding for 3 s after an outage | **Missed** by the freeze, the pair's cut and the herd, with figures unchanged |
| Credit by a saturated shard's rate | **Missed** by the flood and three times the ceiling, whose figures hardly changed |

## Each stall, its rule and its guard

A guard in *italics* is a new case above. One marked † asserts a mechanism, or runs on the model of an engine, so it may have to go with its rule.

| Stall | Today's rule | Guards |
|---|---|---|
| [A busy shard got each call ten times](credit.md) | Credit; no repeat while a leader has a backlog | `CreditTest`†, `BackPressureTest`, *twice and three times the ceiling* |
| [A quiet tenant waited behind a whole window](credit.md#what-went-wrong) | A saturated shard grants 200 ms of work | `CreditTest`† |
| [Four flooders passed a shield that knew one](credit.md#the-problem) | Fair turns by tenant | `AdmissionTest`†, *four tenants flood* |
| [Overtaken sends looked lost, and were repeated](credit.md#what-went-wrong) | `RetransmitPolicy` | `SlowShardTest.callsThatAreOnlyLateAreNotAllSentAgain`, `CreditTest`† |
| [A closed loop of few tenants kept 14%](credit.md#what-went-wrong); [90 tenants kept 72%](admission.md#what-went-wrong) | Short turns only beside a flood | `AdmissionTest`†, *the ceiling*, *three times* |
| [A busy queue was paced for minutes](bugs/busy-queue-paced.md) | A ration, and no rate | `AdmissionTest.aNewTenantWithFewConnectionsWorksOffABurst`†, *five seconds after* |
| [Polls went ahead of sends and deletes, and were refused early](admission.md#a-second-look) | Deletes first; a poll gets its wait besides | `CreditTest.longPollsNeitherShutOutTheirTenantsSendsNorAreRefusedEarly`† |
| [Calls waited until their clients dialled again](admission.md#choices) | Refusal after a second in line | `SlowNodeTest.moreWorkThanTheNodesCanDo…`, *three times* |
| A failover's backlog was taken for overload | Nothing is shed for 3 s after it | `CreditTest.aFailoverGetsNothingRefused`† |
| [Slow disks or links were taken for overload](credit.md#choices) | Turns are the signal, and not delays | `CreditTest`†, *all disks*, *all links are slow* |
| [Calls that reach no shard took no turns](bugs/unrouted-calls-took-no-turns.md) | `UnroutedCalls` | `UnroutedFloodTest`, `ForgedFloodTest` |
| [A dead shard's calls filled the memory](bugs/dead-shard-filled-memory.md) | Half of it after 500 ms; `LostLinks` | `SlowShardTest`, four tests |
| [A stalled shard held all large replies](bugs/stalled-shard-holds-large-replies.md) | `LargeReplies` | `SlowShardTest.receivesOnAStalledShard…` |
| [Slow commits failed receives](bugs/slow-commits-failed-receives.md) | A leader waits 10 s for its log | `SlowShardTest.aReceiveGetsWhatItClaimed…` |
| [A part stayed down for a quiet node](bugs/part-stayed-down.md) | A loop probes until it answers | `SlowShardTest.aShardThatIsBackIsNotDown…` |
| [Polls waited at a silent leader](finding-the-leader.md) | Probes that subscribe | `FailoverTest.heldSendAndParkedPollFollowTheElection`, *a pause* |
| [A parted link stranded polls](bugs/parted-link-stranded-polls.md) | They are repeated at once | `FailoverTest.pollThatWasDropped…` |
| [A node was cut from a shard's replicas](bugs/cut-from-all-replicas.md) | A relay after 700 ms | `FailoverTest`, four tests; *one pair is cut* |
| [Only the bulk link was cut](bugs/bulk-link-cut.md) | Probes take that link | `MeshTest` |
| [A silent leader; a dead one's last append](noticing-a-failed-leader.md) | 300 ms, growing with gaps; resets | `FailingLeaderTest`, *a kill*, *a pause*, *a power cut* |
| [A deaf or stuck leader stayed, or won again](noticing-a-failed-leader.md#what-went-wrong) | It admits that, and followers decide | `FailingLeaderTest`, *a node hears nobody*, *nobody hears a node* |
| [Overloaded or frozen followers blamed their leader](noticing-a-failed-leader.md#overloaded-followers) | Their own lateness excuses it | `FailingLeaderTest`, *a freeze*, *three times*, *a herd* |
| [A shard's two leads parted](steering-the-leads.md#leads-that-part) | The state follows the stream | `LaggingReplicaTest`, the bounds on stalls |
| [A hand-over closed the log for 600 ms](steering-the-leads.md#leads-that-part) | A first step of 40 ms | `FailingLeaderTest.successorThatStops…`, *a rolling restart* |
| [Overload made 198 elections](steering-the-leads.md#slow-or-only-busy) | Only calm peers count | `SlowNodeTest`†, *an overload with one node weak* |
| [A starved node, or one with a slow disk, led on](steering-the-leads.md#slow-or-only-busy) | Ejection; margins in `Delays` | `SlowNodeTest`†, *starved*, *slow disk*, *a disk stalls once* |
| [A narrow or slow link held the cluster to 62%](slow-nodes.md) | Round trips on bulk links | `SlowNodeTest`†, *narrow links*, *slow links* |
| [When all links slowed, the first to notice resigned](slow-nodes.md#what-to-measure) | A third of its samples against a sixth | `SlowNodeTest`†, *all links are slow* |
| [Leads flapped](slow-nodes.md#flapping) | Probation of 2 to 300 s | `LeadShareTest`†, `SlowNodeTest.nodeWithTooLittle…`† |
| [Slow nodes made slow nodes](where-the-other-half-goes.md#slow-nodes-made-slow-nodes); [leads kept moving](bugs/leads-kept-moving.md) | Shares, cut a quarter at a time | `BalancingTest.nodesWhoseLinksFill…`†, *all links are full* |
| [A zone's survivors were unevenly loaded](slow-nodes.md#stand-ins), or [had no figure](where-the-other-half-goes.md#the-third-run-and-what-it-mended) | Stand-ins; the quickest peer is a floor | `BalancingTest`, two tests; *a zone is cut off* |
| [Trades filled strained links](where-the-other-half-goes.md#a-lead-could-not-leave-its-cell) | They rest for a minute | We found no test of the rest itself. |
| [The busiest queue was never widened](where-the-other-half-goes.md#the-busiest-queue-was-never-widened) | A strained link counts | `AutoWideningTest.aQueueThatFillsTheLinks…` |
| [Leads came back faster than a node could take them](steering-the-leads.md#the-way-back) | Slots of 500 ms | `SlowNodeTest.nodeThatEachLeadSlows…`†, *every return* |
| [A stop moved all leads at once, and cut calls](stopping-a-node.md) | Leads leave over 4 s | `RollingRestartTest`, *a rolling restart* |
| [A follower never caught up](catching-up-under-load.md); [catch-up slowed donors](a-zones-return.md) | Pins, right of way, spare time | `CatchUpTest`, *an empty disk*, *a zone is cut off* |
| [Deadlines that fell together stalled a loop](bugs/mass-deadlines-stalled-a-loop.md) | 512 blocks a turn | `MassDeadlinesTest` |
| [A returning node was cold](kills-and-returns.md); [clients' dials fed a stall](handshakes.md) | A warm-up; trap limits; a share for handshakes | `WarmUpTest` and `bin/stress`. The simulator cannot show them. |
| [A slow node leads on beside late peers](bugs/slow-node-leads-on.md) | None: it is open | Two tests that are expected to fail |

The list comes from reading the entries that it links, and tests were matched to rules by their names. Not yet stated by what clients see: flapping over minutes, and the cascade of slow nodes, which needs nine nodes of unequal links.
Both need more simulated time than these cases have.

## A route's decisions in one place

`Route` decided in four places whether a call goes, waits or is refused. `Dispatch.decide` now does, by the moment, the call and a `RouteState`, and `DispatchTest` has it as a table.
All of 129 seeds kept their traces, and 14 of the cases above, overloads among them, gave the same figures on each of six seeds.

Its facts come through an interface, and not as values: asking whether a link is congested can dial it, and most calls need only three of them. So `Route` is no shorter. Its speed on real nodes was not measured.

The table shows three things for the redesign:

- *Seeking* and *down* get the same verdicts. A stall limits only memory, in `RouteMemory`.
- A leader that answers probes and commits nothing leaves its route *serving*.
- A call that waits for its loop's turn can be refused as overload though its shard is down.
