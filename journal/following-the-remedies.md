# Who is paged, and each remedy followed

**Decision.** A lost zone and vanished traffic page the operator. Alerts about a queue have the severity `tenant`.

## The problem

A zone that was down for four minutes raised only tickets, and a stopped balancer nothing. One tenant's unread pings paged.

## Knowing a zone

| Option | Why not |
|---|---|
| A label on each target, from the discovery | During an upgrade the nodes would list a target both with and without it, and it would be scraped and counted twice. |
| Each node names every node's zone | A million series at 1,000 nodes. |
| **Each node names every zone, and says whether it is in it** | Chosen. The survivors keep naming the zone that has gone. It waits for version 9, or a zone that still runs the last release would seem lost. |

## The drill

Three nodes in three zones, under a real Prometheus with the shipped rules, scraped every 4 s. Each alert was taken to `pending`, and the lost zone to `firing`. Commands that ask were given `--yes`.

| Alerts | Remedy | Outcome |
|---|---|---|
| `NodeDown`, `ShardLacksAReplica`, `ZoneIsLost`, `ShardHasNoLeader`, `NodeNotReady`, `ShardsAreMissing` | Start the nodes | Cleared |
| `ZoneIsLost` | Join a node in a new zone; drain and remove the lost one | Cleared. `NodeDown` stays while the discovery's URLs name the lost node, as its entry says. |
| `CallsHaveStopped` | `status` says that all is well; the clients come back | Cleared |
| `QueueMetricsAreMissing` | A new token | Cleared |
| `CatalogFillsUp` | Find the owner and its quiet queues; raise `memoryMb` | Cleared |
| `DeadLetters`, `MessagesNearRetention` | With a borrowed key: peek and redrive; raise the retention | Cleared, and the message was kept |
| `LeasesLapse`, `ReceiptsAreRefused`, `MessagesExpired` | None for the operator | Raised. The metric named the queue. |
| `DiskFillsUp` | The two `topk` | They named the culprit. **But the alert never came.** |

One tenant was refused with 25% of the disk left, and the rule waited for 20%. So the commonest way to fill a disk raised no alert about it. The rule now has 30%, like those of the other budgets.

`CallsFail` was not raised with two nodes down. The drill's client hung up after 2 s, and a call whose client has gone counts as no failure. `ShardHasNoLeader` was raised.
