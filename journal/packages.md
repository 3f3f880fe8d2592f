# Packages that show the parts

**Decision.** `raft` and `queue` are divided by protocol, and recovery and retries have a package of that name in each module that has a share of them.
That shows where things are. It does not hide them from each other: over half of what was package-private in those two modules is now public.

## The problem

`raft` was a flat list of 82 classes, and `queue` of 115. A review found that a newcomer could tell the module that a thing was in, but not the part.
Recovery and retries were spread over six modules, and no place in the code said how the shares fit together.

## How the options were weighed

One pass of the compiler's tree API listed every use of every member, by file. From that list a script gave the price of any division in a second, with nothing moved:
the declarations that would have to become public, and the pairs of packages that would use each other.

It also showed the limit. In `raft` 49 of the 82 classes lie on one cycle of uses, and in `queue` 75 of the 115, since the parts reach each other through `Core` and `Shard`.
Any division of those classes has cycles.

| Option | Made public in `raft`, of 683 | In `queue`, of 1,167 | Pairs that depend both ways, of all that depend: `raft` | `queue` |
|---|---|---|---|---|
| Take out only the lowest classes: 16 of `raft`, 14 of `queue` | 55 | 217 | 2 of 2 | 2 of 5 |
| By protocol, first draft | 475 | 660 | 28 of 39 | 22 of 70 |
| **By protocol, as it is** | 460 | 642 | 24 of 39 | 18 of 70 |

The first is cheap, but leaves flat lists of 66 and 101, with every protocol in them.
The draft had `HardState` under `election`, though the log and snapshots use it too, and `Candidate` under `lease`, though moves, expiry and recovery use it too. Both went down a level.
Tests moved beside their subjects, which cut the declarations that are public for a test alone from 38 to 3.

Interfaces between the parts would end the cycles. That was not tried: it is a rewrite of the data path, where this change could be checked to alter nothing.

## Recovery and retries

| Module | Made public | Cycles |
|---|---|---|
| `stream` | 68 | `retry` and the rest use each other. |
| `cluster` | 89 | `recovery` gives orders through `control`, which calls it. `hosting` reads the root's `NodeSpec`, as before. |
| `gateway` | 1 | None |

Moving every class that has to do with either would have cost 137 in `cluster`, and five new pairs that depend both ways, in a module that had been layered.
So `Repeats` and `RetriedReceives` stay in `routing`, and `Restoration` and `Enrolment` in `catalog`, of whose insides they are a part.
`ArchitectureTest` now keeps further cycles out of the packages of `cluster` and `gateway`.

`WideCalls`, `WidePolls` and `Readings` are used by the gateway, the cluster and the server, of which the first two cannot see each other. So they left `api` for a module of their own, `wide`.

## Names

| Was | Is |
|---|---|
| `Steward`, `Scales`, `Watch`, `Lookout` | `PlacementController`, `ShardWeigher`, `LivenessWatch`, `IsolationDetector` |
| `LastResort`, `Bequests` | `UnsafeRecovery`, `RetainedReplicas` |
| `HandOver`, `Witness`, `Promises`, `Point` | `LeadershipTransfer`, `RollbackDetector`, `HardStateLog`, `SnapshotPoint` |
| `Pulse`, `Rounds`, `RightOfWay` | `LatencyProbes`, `HeartbeatRounds`, `CatchUpThrottle` |
| `Mender` | `BodyRepair` |
| `Chore`, `Chores`, `Agenda` | `PeriodicTask`, `SweepState`, `SweepSchedule` |
| `Entry`, three times | `LogEntry`, `CatalogEntry`, `RequestEntry` |
| `Admission`, three times | `DiskAdmission`, `MemoryAdmission`, `PeerAdmission` |
| `Exchange`, three times | `ShardExchange`, `RpcExchange`, and the gateway's as it was |
| In `queue`: `Attempts`, `Gaps`, `Relay` | `ReceiveAttempts`, `MoveGaps`, `MoveRelay` |
| In `cluster`: `Attempt`, `Answer`, `Backlog` | `ChangeAttempt`, `AnswerWriter`, `CallBacklog` |

## How it was checked

The same list told a script what to make public. Widening until the compiler is content would be less safe, since a call can fall to another overload in silence once its own is out of sight.

The simulator's traces of seeds 1, 2, 500,003, 3,000,001, 3,000,002, 4,000,001 and 5,000,001, 22,765 lines in all, were the same before and after.
Each planted bug was applied to the old code, put through the same script, and compiled. One then needed a method made public, which its patch now does.

Nothing stored, sent or measured holds a class's name. Log lines do, so six of their sources have new names.
